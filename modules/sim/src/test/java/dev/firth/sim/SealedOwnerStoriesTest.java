package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.log.DeadLog;
import dev.firth.sim.check.Write;
import dev.firth.sim.world.Host;
import dev.firth.store.Storage;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner whose log is sealed, and that has yet to hear of it, must settle nothing. */
final class SealedOwnerStoriesTest {
  private static final int BUCKETS = 16;

  /** The requests that an owner can judge from its memory of one acknowledged write. */
  enum Question {
    REPEAT("duplicate"),
    OTHER_ROWS("ID_REUSED"),
    COMPARISON_OF_A_NEW_ID("STALE_REVISION"),
    OUTDATED_WRITE("STALE_REVISION");

    final String answer;

    Question(String answer) {
      this.answer = answer;
    }

    Share about(Share written) {
      Share unwritten = written.named("new-" + written.id(), 0);
      return switch (this) {
        case REPEAT -> written;
        case OTHER_ROWS -> {
          byte[] row = new byte[written.rows().remaining()];
          written.rows().duplicate().get(row);
          row[row.length - 1] ^= 1;
          yield written.with(ByteBuffer.wrap(row));
        }
        case COMPARISON_OF_A_NEW_ID -> unwritten.on(written.basis().as(Basis.Claim.REPEAT));
        case OUTDATED_WRITE -> unwritten.on(new Basis(0, 0, Basis.Claim.NEW));
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void itGivesNoAnswerFromMemory(Question question) {
    ask(question, (_, share) -> share);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPARISON_OF_A_NEW_ID", "OUTDATED_WRITE"})
  void aCoordinatorCallsNoIdNewOnItsWord(Question question) {
    ask(
        question,
        (story, share) -> {
          int elsewhere =
              IntStream.range(1, BUCKETS)
                  .filter(bucket -> story.owner(bucket) != story.owner(0))
                  .findFirst()
                  .orElseThrow();
          return share.part(elsewhere, share.rowCount(), share.rows()).asSpread();
        });
  }

  /** Asks once before the owner of bucket 0 is sealed, and once after. */
  private static void ask(Question question, BiFunction<Story, Share, Share> route) {
    Story story = new Story(1, BUCKETS);
    IntStream.range(0, BUCKETS).mapToObj(story::stream).forEach(story::write);
    Write write = OneTry.write(story, "once", 0);
    Share written = OneTry.share(story, write, 0, Place.ALONE);
    story.rig.ledger().abandoned(write);
    assertThat(outcome(story, written)).isEqualTo("new");
    story.world.run(10_000);
    Share share = route.apply(story, question.about(written));
    assertThat(outcome(story, share)).isEqualTo(question.answer);

    Host owner = story.owner(0);
    String incarnation = story.incarnation(0);
    story.rig.store().setLatency(0, 1);
    story.faults.hold(request -> request.from() != null, 1_000);
    story.freeze(incarnation);
    Storage outside = new Storage(owner.loop(), story.rig.store().outsider());
    long from = story.record(incarnation).progress().position();
    story.until(DeadLog.sealAsListed(outside, incarnation, from)::isDone);

    assertThat(outcome(story, share)).isEqualTo(ErrorCode.UNAVAILABLE.name());
    story.end();
  }

  private static String outcome(Story story, Share share) {
    Answer answer = story.await(then -> OneTry.send(story.owner(share.bucket()), share, then));
    return answer instanceof Answer.Ack ack
        ? ack.duplicate() ? "duplicate" : "new"
        : ((Answer.Refusal) answer).code().name();
  }
}
