package dev.firth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.ImportStatus;
import dev.firth.runtime.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportTextTest {
  @ParameterizedTest
  @ValueSource(strings = {"open", "aborted"})
  void aWorkersMessageCannotSteerTheTerminal(String state) {
    ObjectNode status = Json.MAPPER.createObjectNode().put("state", state).put("parts", 1);
    status.putObject("error").put("part", 0).put("message", "a\u001b[2Jb\u009bc\r\nd");

    assertThat(ImportText.describe(new ImportStatus(status))).endsWith("failed: a [2Jb c  d");
  }
}
