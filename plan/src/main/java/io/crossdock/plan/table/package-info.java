/** The records that describe table files to the tasks that read and write them. */
package io.crossdock.plan.table;
