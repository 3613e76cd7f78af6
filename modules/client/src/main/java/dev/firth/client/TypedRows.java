package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.schema.JsonLines;
import dev.firth.client.stream.Payload;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.FirthException;
import dev.firth.wire.TypedJson;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A write's rows as {@link TypedJson}. Encoded rows cannot carry an unknown field or a bad value,
 * and only a node can add a column for the one or rescue the other.
 */
final class TypedRows {
  private final KnownTable table;
  private final Api api;
  private final byte[] lines;
  private final int rowCount;

  TypedRows(KnownTable table, Api api, List<Object> rows) {
    this.table = table;
    this.api = api;
    lines = JsonLines.print(rows);
    rowCount = rows.size();
    Rows.checkSize(lines.length);
  }

  /** Only the node will know the rows' buckets, so they are sent as spread. */
  Payload payload(String id, TableLayout layout) {
    return new Payload(
        table.route(layout.homeOf(id)),
        Payload.SPREAD,
        TypedJson.SCHEMA_ID,
        Basis.NONE,
        rowCount,
        ByteBuffer.wrap(lines));
  }

  /** Adds no rows, and blocks. Gives the acks if the table has these under the ID, or else none. */
  List<Answer.Ack> compare(String id) {
    JsonNode answer;
    try {
      answer = api.postLines(table.writesPath(id) + "&compare=true", lines);
    } catch (FirthException e) {
      if (e.code().retry()) {
        throw e;
      }
      return List.of();
    }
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
    return parts;
  }
}
