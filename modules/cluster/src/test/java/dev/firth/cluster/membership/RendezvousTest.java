package dev.firth.cluster.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RendezvousTest {
  private final List<String> tables = IntStream.range(0, 3_000).mapToObj(i -> "a.t" + i).toList();
  private final List<Member> members =
      IntStream.range(0, 10).mapToObj(i -> new Member("id" + i, "node-" + i, "", "")).toList();

  @Test
  void tablesAreSharedOutEvenly() {
    assertThat(tables.stream().collect(groupingBy(t -> Rendezvous.choose(t, members), counting())))
        .hasSize(10)
        .allSatisfy((_, count) -> assertThat(count).isBetween(240L, 360L));
  }

  @Test
  void onlyTheTablesOfANodeThatLeavesMove() {
    List<Member> rest = members.subList(1, 10);

    assertThat(tables)
        .filteredOn(table -> !Rendezvous.choose(table, members).equals(members.getFirst()))
        .allMatch(
            table -> Rendezvous.choose(table, rest).equals(Rendezvous.choose(table, members)));
  }
}
