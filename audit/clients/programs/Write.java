import com.fasterxml.jackson.databind.ObjectMapper;
import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import dev.firth.client.Trust;
import dev.firth.client.WriteResult;
import dev.firth.wire.Answer.Ack;
import dev.firth.wire.FirthException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;

/** Writes with the Java client. own_clients.py describes the input and the output. */
class Write {
  record Call(int call, String id, List<Map<String, Object>> rows) {}

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ConcurrentSkipListMap<Integer, CompletableFuture<?>> OPEN =
      new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) throws Exception {
    ClientSettings settings = ClientSettings.of(List.of(arguments).subList(1, arguments.length));
    if (System.getenv("FIRTH_TOKEN") instanceof String token) {
      settings = settings.withToken(token);
    }
    if (System.getenv("FIRTH_TLS_CA") instanceof String path) {
      settings = settings.withTls(Trust.certificatesIn(Path.of(path)));
    }
    TableWriter table = FirthClient.connect(settings).table(arguments[0]);
    System.out.println("ready");
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      Call call = JSON.readValue(line, Call.class);
      CompletableFuture<WriteResult> future = write(table, call);
      OPEN.put(call.call(), future);
      future.whenComplete((result, failure) -> report(call, result, failure));
    }
    System.exit(0);
  }

  private static CompletableFuture<WriteResult> write(TableWriter table, Call call) {
    for (Map<String, Object> row : call.rows()) {
      row.put("frame", Base64.getDecoder().decode((String) row.get("frame")));
    }
    try {
      return table.write(call.id(), call.rows());
    } catch (FirthException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  private static void report(Call call, WriteResult result, Throwable failure) {
    Map<String, Object> answer = new HashMap<>(Map.of("call", call.call()));
    var unfinished = OPEN.headMap(call.call()).entrySet().stream();
    answer.put(
        "passed", unfinished.filter(x -> !x.getValue().isDone()).map(Map.Entry::getKey).toList());
    OPEN.remove(call.call());
    if (failure == null) {
      answer.put("id", result.id());
      answer.put("parts", result.parts().stream().map(Write::part).toList());
    } else {
      answer.put("error", error(failure));
    }
    System.out.println(JSON.valueToTree(answer).toString());
  }

  private static Map<String, Object> part(Ack ack) {
    Map<String, Object> part = new HashMap<>(Map.of("bucket", ack.bucket(), "epoch", ack.epoch()));
    part.put("offset", ack.offset() == Ack.NO_OFFSET ? null : ack.offset());
    part.put("rows", ack.rows());
    part.put("duplicate", ack.duplicate());
    return part;
  }

  private static Map<String, Object> error(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapped -> error(wrapped.getCause());
      case FirthException e ->
          Map.of("code", e.code().text(), "retry", e.code().retry(), "message", e.getMessage());
      default -> Map.of("code", "", "retry", false, "message", failure.toString());
    };
  }
}
