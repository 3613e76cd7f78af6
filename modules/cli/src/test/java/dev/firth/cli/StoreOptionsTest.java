package dev.firth.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StoreOptionsTest {
  private final StoreOptions store = new StoreOptions();

  @Test
  void theStoreThatANodeNamesComesBeforeTheEnvironments() {
    store.followCatalog(
        Json.MAPPER.valueToTree(Map.of("s3.region", "here", "s3.endpoint", "http://localhost:1")));
    store.followEnvironment(Map.of("AWS_ENDPOINT_URL", "http://localhost:2"));

    assertThat(store.endpoint).hasPort(1);
    assertThat(store.region).isEqualTo("here");
  }

  @Test
  void aCatalogThatNamesNoStoreIsNotTakenToMeanAmazons() {
    assertThatThrownBy(() -> store.followCatalog(Json.MAPPER.createObjectNode()))
        .hasMessageContaining("--endpoint");
  }

  @Test
  void theEndpointOfAwsToolsIsFollowed() {
    store.followEnvironment(
        Map.of(
            "AWS_ENDPOINT_URL", "http://localhost:2", "AWS_ENDPOINT_URL_S3", "http://localhost:3"));

    assertThat(store.endpoint).hasPort(3);
  }
}
