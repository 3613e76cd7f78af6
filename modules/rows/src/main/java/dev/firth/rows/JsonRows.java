package dev.firth.rows;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.RowBytes;
import dev.firth.rows.format.Utf8;
import dev.firth.rows.text.RowParser;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a write from JSON. */
public final class JsonRows {
  private JsonRows() {}

  /**
   * Checked rows by ascending bucket; empty if the body has no rows. Throws INVALID or TOO_LARGE.
   *
   * @param lines whether the body is an object on each line, rather than one object or one array
   */
  public static List<BucketRows> parse(RowSchema schema, byte[] body, boolean lines) {
    int malformedAt = Utf8.firstError(RowBytes.littleEndian(ByteBuffer.wrap(body)), 0, body.length);
    if (malformedAt >= 0) {
      throw new FirthException(
          ErrorCode.INVALID, "The body is not valid UTF-8 at byte " + (malformedAt + 1));
    }
    Bytes out = new Bytes(body.length / 2 + 64, Limits.WRITE_BYTES);
    RowParser parser = new RowParser(schema.row(), out);
    int rows = 0;
    try (JsonParser json = RowParser.JSON.createParser(body)) {
      JsonToken token = json.nextToken();
      boolean array = !lines && token == JsonToken.START_ARRAY;
      token = array ? json.nextToken() : token;
      while (token != null && token != JsonToken.END_ARRAY && (lines || array || rows == 0)) {
        parser.object(json);
        rows++;
        token = json.nextToken();
      }
      if ((array ? json.nextToken() : token) != null) {
        throw new BadValue("", "more follows the JSON value; is this application/x-ndjson?");
      }
    } catch (BadValue bad) {
      throw bad.inRow(rows + 1L);
    } catch (IOException malformed) {
      throw malformed(malformed).inRow(rows + 1L);
    }
    return schema.split(out, rows);
  }

  private static BadValue malformed(IOException cause) {
    String why =
        cause instanceof JsonProcessingException json
            ? json.getOriginalMessage()
            : cause.getMessage();
    return new BadValue("", "malformed JSON: " + why);
  }
}
