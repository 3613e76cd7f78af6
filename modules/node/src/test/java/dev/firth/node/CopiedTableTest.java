package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Store;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopiedTableTest {
  @ParameterizedTest
  @ValueSource(strings = {"s3://lake/", "s3://lake/prod/inner/", "s3://lake/other/"})
  void aTableThatWasCopiedToAnyOtherPrefixTakesNoWrites(String root) {
    ManualLoop loop = new ManualLoop(1);
    MemoryStore objects = new MemoryStore(loop::wallMs);
    LoneNode original = new LoneNode("original", loop, at("s3://lake/prod/", objects));
    original.catalog("POST namespaces", "{'namespace': ['fleet']}");
    original.catalog(
        "POST namespaces/fleet/tables",
        """
        {'name': 'events', 'properties': {'firth.bucket-key': 'n'}, 'schema': {'type': 'struct',
         'fields': [{'id': 1, 'name': 'n', 'required': true, 'type': 'long'}]}}""");
    original.write("events", "w:1", "{'n': 1}");
    original.drain();

    LoneNode copy = new LoneNode("copy", loop, at(root, objects));

    assertThatThrownBy(() -> copy.write("events", "w:2", "{'n': 2}"))
        .hasMessageContaining("is a copy");
    assertThat(copy.damage())
        .map(damage -> String.valueOf(damage.table()))
        .containsOnly("fleet.events");
  }

  /** The same objects, under another root. */
  private static Store at(String root, Store objects) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) ->
                method.getName().equals("root") ? root : method.invoke(objects, arguments));
  }
}
