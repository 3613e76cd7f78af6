package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The members of each cell by one plan and roster, for look-ups as frequent as flushes. */
final class CellIndex {
  private final Plan plan;
  private final List<Member> members;
  private final Map<UUID, List<Member>> byTable = new HashMap<>();

  /** This node's cell. A spare goes by the first. */
  private List<Member> own = List.of();

  CellIndex(Plan plan, List<Member> members, Member self) {
    this.plan = plan;
    this.members = members;
    for (Plan.Cell cell : plan.fitted(members.stream().map(Member::url).toList()).cells()) {
      List<Member> present = cell.among(members);
      cell.tables().forEach(table -> byTable.put(table, present));
      own = own.isEmpty() || cell.nodes().contains(self.url()) ? present : own;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Both are replaced whole, and are dear to compare.
  boolean isOf(Plan otherPlan, List<Member> otherMembers) {
    return plan == otherPlan && members == otherMembers;
  }

  List<Member> near(TableRef table) {
    return Stream.concat(own.stream(), byTable.getOrDefault(table.uuid(), List.of()).stream())
        .distinct()
        .toList();
  }
}
