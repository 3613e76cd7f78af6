package dev.firth.store.http;

import io.netty.handler.codec.http.HttpHeaders;

/** A whole HTTP response. */
public record Reply(int status, HttpHeaders headers, byte[] body) {}
