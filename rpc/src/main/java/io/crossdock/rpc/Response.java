package io.crossdock.rpc;

/** The reply to a request: a record and the bytes sent beside it, which may be empty. */
public record Response<R>(R message, byte[] payload) {}
