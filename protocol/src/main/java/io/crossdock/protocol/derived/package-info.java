/** Messages about the sorted copies and key indexes that workers derive from table files. */
package io.crossdock.protocol.derived;
