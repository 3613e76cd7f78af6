package dev.firth.client;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/** The write IDs that one client makes. Each table's are numbered from 1. Safe for any thread. */
final class WriteIds {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 12;

  private final String writer;
  private final Map<KnownTable, Sequence> sequences = new HashMap<>();

  private static final class Sequence {
    final String prefix;
    long last;

    Sequence(String prefix) {
      this.prefix = prefix;
    }
  }

  WriteIds(String writer) {
    this.writer = writer;
  }

  synchronized String next(KnownTable table) {
    Sequence sequence = sequences.computeIfAbsent(table, unused -> new Sequence(newPrefix()));
    return sequence.prefix + ++sequence.last;
  }

  private String newPrefix() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return writer + "/" + Base64.getUrlEncoder().encodeToString(nonce) + ":";
  }
}
