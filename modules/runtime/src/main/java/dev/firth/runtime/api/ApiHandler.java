package dev.firth.runtime.api;

import java.util.concurrent.CompletableFuture;

/** A part of the HTTP API. It runs on the loop. */
public interface ApiHandler {
  /** Answers a request. A {@link FirthException}, thrown or in the future, becomes an error. */
  CompletableFuture<ApiResponse> handle(ApiRequest request);
}
