/** I/O scheduler, local files and the blob store client. */
package io.crossdock.storage;
