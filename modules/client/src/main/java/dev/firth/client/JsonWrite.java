package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;

/**
 * A write that is sent as JSON over HTTP. Encoded rows cannot carry an unknown field or a bad
 * value, and only a node can add a column for the one or rescue the other.
 */
record JsonWrite(KnownTable table, Api api, String id, Iterable<?> rows) {
  WriteResult send() {
    try {
      return post("");
    } catch (FirthException e) {
      String doubt =
          e.code().retry() ? ". It may have been written: send it again under its ID" : "";
      throw new FirthException(e.code(), "Write " + id + ": " + e.getMessage() + doubt, e);
    }
  }

  /** Adds no rows. Gives the acks if the table has these under the ID, and else none. */
  List<Answer.Ack> compare() {
    try {
      return post("&compare=true").parts();
    } catch (FirthException e) {
      if (e.code().retry()) {
        throw e;
      }
      return List.of();
    }
  }

  private WriteResult post(String options) {
    byte[] lines = table.layout(api).jsonLines().print(rows);
    JsonNode answer = api.postLines(table.writesPath(id) + options, lines);
    List<Answer.Ack> parts = new ArrayList<>();
    for (JsonNode part : answer.path("parts")) {
      parts.add(
          new Answer.Ack(
              part.path("bucket").asInt(),
              part.path("epoch").asLong(),
              part.path("offset").asLong(Answer.Ack.NO_OFFSET),
              part.path("rows").asInt(),
              part.path("duplicate").asBoolean(),
              Answer.Ack.UNNAMED_OWNER));
    }
    return new WriteResult(id, parts);
  }
}
