package dev.firth.sim.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.firth.sim.check.SegmentView;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.Request.Verb;

/** The steps of the protocol, told apart by their store requests. */
public enum Step {
  SEGMENT,
  SEAL,
  HEARTBEAT,
  FREEZE,
  RETIRE,
  ROSTER,
  CLAIM,
  HEAD,
  DATA,
  MANIFEST,
  IDS,
  HOLDINGS,
  IMPORT_RECORD,
  DELETE,
  LIST,
  READ_LOG,
  READ_NODE,
  READ_BUCKET,
  READ_HEAD,
  READ_IDS,
  READ_IMPORT,
  OTHER;

  public static Step of(Request request) {
    if (request.verb() == Verb.DELETE || request.verb() == Verb.LIST) {
      return request.writes() ? DELETE : LIST;
    }
    String key = request.key();
    String area = key.contains("/") ? key.substring(0, key.indexOf('/')) : key;
    return request.writes() ? ofPut(area, request) : ofGet(area);
  }

  private static Step ofPut(String area, Request request) {
    return switch (area) {
      case "logs" -> SegmentView.isSeal(request.body()) ? SEAL : SEGMENT;
      case "nodes" -> {
        String record = new String(request.body(), ISO_8859_1);
        yield record.contains("FROZEN") ? FREEZE : record.contains("RETIRED") ? RETIRE : HEARTBEAT;
      }
      case "roster", "joining", "leaving" -> ROSTER;
      case "buckets" -> CLAIM;
      case "catalog" -> HEAD;
      case "tables" -> request.key().endsWith(".parquet") ? DATA : MANIFEST;
      case "ids" -> IDS;
      case "holdings" -> HOLDINGS;
      case "imports" -> IMPORT_RECORD;
      default -> OTHER;
    };
  }

  private static Step ofGet(String area) {
    return switch (area) {
      case "logs" -> READ_LOG;
      case "nodes" -> READ_NODE;
      case "buckets" -> READ_BUCKET;
      case "catalog" -> READ_HEAD;
      case "ids", "holdings" -> READ_IDS;
      case "imports" -> READ_IMPORT;
      default -> OTHER;
    };
  }
}
