package dev.firth.server.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The requests whose bodies are still arriving. Any thread may call. */
final class Uploads {
  private final Set<Upload> arriving = ConcurrentHashMap.newKeySet();

  /** One request, from its headers to its answer. */
  final class Upload {
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    void arrived() {
      arriving.remove(this);
    }

    /** It has been answered, or its client has gone. */
    void end() {
      arrived();
      ended.complete(null);
    }
  }

  Upload begin() {
    Upload upload = new Upload();
    arriving.add(upload);
    return upload;
  }

  /** Completes when those that are arriving now have ended. Later ones are not waited for. */
  CompletableFuture<Void> ended() {
    return CompletableFuture.allOf(
        arriving.stream().map(upload -> upload.ended).toArray(CompletableFuture<?>[]::new));
  }
}
