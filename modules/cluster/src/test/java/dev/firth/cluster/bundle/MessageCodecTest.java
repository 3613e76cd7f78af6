package dev.firth.cluster.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.bundle.Messages.Envelope;
import dev.firth.cluster.bundle.Messages.Parcel;
import dev.firth.cluster.bundle.Messages.Reply;
import dev.firth.cluster.bundle.Messages.Request;
import dev.firth.cluster.ingest.BundlePart;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Proposal;
import dev.firth.rows.BucketRows;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Lease;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** No two fields of a record have the same value, so that none can be read in another's place. */
final class MessageCodecTest {
  @Test
  void aRequestComesBackWithEveryField() {
    Basis basis = new Basis(1, 2, Basis.Claim.REPEAT, -3);
    var proposed = new Proposal.Write("größe:1", basis, List.of(4, 5), -1, true, false);
    Request request =
        new Request(
            Messages.Verb.LOG,
            "coordinator",
            List.of(6L, Long.MAX_VALUE),
            new TableRef(new UUID(7, 8), new TableName("a.b", "c")),
            new Proposal(9, 10, 11, 12, true, List.of(proposed)),
            new BundlePart(
                14, 15, 16, true, List.of(new BundlePart.Write("w", 17, 18, 19, basis, 2))));
    Parcel parcel =
        new Parcel(
            new Envelope("to", "from", 20, request),
            List.of(
                new BucketRows(4, 1, ByteBuffer.wrap(new byte[] {0, 1, 2, 3}, 1, 2)),
                new BucketRows(5, 0, ByteBuffer.allocate(0))),
            Lease.NONE);

    Parcel read = MessageCodec.parcel(MessageCodec.encode(parcel));

    assertThat(read.envelope()).isEqualTo(parcel.envelope());
    assertThat(read.rows()).isEqualTo(parcel.rows());
    assertThat(read.envelope().request().table().name()).isEqualTo(request.table().name());
  }

  @Test
  void soDoesAReply() {
    var seen = new Promise.Seen(1, 2, List.of(), null, true);
    Reply reply =
        new Reply(
            Messages.Status.WAITING,
            new Promise(
                3,
                4,
                true,
                false,
                List.of(5),
                new Answer.Refusal(ErrorCode.OVERLOADED, "full"),
                List.of(new Promise.Finding(Promise.State.USED, List.of(seen)))),
            new BundlePart.Placed(List.of(6L), List.of(7L, 8L)),
            new Messages.Fenced(List.of(9L), 10));

    for (Reply each : List.of(reply, Reply.of(Messages.Status.GONE))) {
      assertThat(MessageCodec.reply(MessageCodec.encode(each))).isEqualTo(each);
    }
  }
}
