package dev.firth.wire;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One sender's unanswered writes without rows, each of which only asks whether its ID is used.
 * Later writes do not wait for them, as those waits would add up. So rows under the same ID can
 * overtake a question, and their own answer then tells whether the ID was new. For any thread.
 */
public final class IdQuestions {
  /** One write without rows. */
  public final class Question {
    private final String id;
    private CompletableFuture<Boolean> overtaken = CompletableFuture.completedFuture(false);

    private Question(String id) {
      this.id = id;
    }

    /** It has its answer. Tells whether later rows may have been the first to use its ID. */
    public CompletableFuture<Boolean> close() {
      synchronized (IdQuestions.this) {
        Set<Question> same = byId.get(id);
        if (same != null && same.remove(this) && same.isEmpty()) {
          byId.remove(id);
        }
        return overtaken;
      }
    }
  }

  private final Map<String, Set<Question>> byId = new HashMap<>();

  public synchronized Question open(String id) {
    Question question = new Question(id);
    byId.computeIfAbsent(id, unused -> new LinkedHashSet<>()).add(question);
    return question;
  }

  public synchronized boolean isOpen(String id) {
    return byId.containsKey(id);
  }

  /** Notes a write with rows. The future must not fail. */
  public synchronized void followedBy(String id, CompletableFuture<Boolean> mayBeFirstUse) {
    for (Question question : byId.getOrDefault(id, Set.of())) {
      question.overtaken = question.overtaken.thenCombine(mayBeFirstUse, Boolean::logicalOr);
    }
  }
}
