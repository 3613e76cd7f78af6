package dev.firth.server.flight;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.firth.rows.Compression;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import io.grpc.Decompressor;
import io.grpc.DecompressorRegistry;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;

/** The protobuf messages of Flight's DoPut, read in place with no Arrow objects. */
final class FlightMessages {
  static final MethodDescriptor<byte[], byte[]> DO_PUT =
      MethodDescriptor.newBuilder(new RawBytes(), new RawBytes())
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("arrow.flight.protocol.FlightService/DoPut")
          .build();

  static final DecompressorRegistry DECOMPRESSORS =
      DecompressorRegistry.emptyInstance()
          .with(new Marker(Compression.GZIP), true)
          .with(new Marker(Compression.ZSTD), true);

  private static final ByteBuffer NONE = ByteBuffer.allocate(0);
  private static final int DATA_DESCRIPTOR = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DATA_HEADER = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DATA_METADATA = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DATA_BODY = 1000 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DESCRIPTOR_PATH = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int RESULT_METADATA_FIELD = 1;

  /** A FlightData message. An absent field is an empty buffer. */
  record Data(ByteBuffer descriptor, ByteBuffer header, ByteBuffer metadata, ByteBuffer body) {
    /** Whether its body is a write of {@link dev.firth.wire.TypedJson}. */
    boolean isTypedJson() {
      return !header.hasRemaining() && body.hasRemaining();
    }

    /** One of {@link MessageHeader}'s types: NONE for a message that carries no Arrow data. */
    byte type() {
      if (!header.hasRemaining()) {
        return MessageHeader.NONE;
      }
      try {
        return Message.getRootAsMessage(header.duplicate().order(ByteOrder.LITTLE_ENDIAN))
            .headerType();
      } catch (IndexOutOfBoundsException _) {
        return MessageHeader.RecordBatch; // Reading it as one will say what is wrong with it.
      }
    }
  }

  private FlightMessages() {}

  static Data data(byte[] message) {
    ByteBuffer descriptor = NONE;
    ByteBuffer header = NONE;
    ByteBuffer metadata = NONE;
    ByteBuffer body = NONE;
    CodedInputStream in = CodedInputStream.newInstance(message);
    in.enableAliasing(true);
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        switch (tag) {
          case DATA_DESCRIPTOR -> descriptor = in.readByteBuffer();
          case DATA_HEADER -> header = in.readByteBuffer();
          case DATA_METADATA -> metadata = in.readByteBuffer();
          case DATA_BODY -> body = in.readByteBuffer();
          default -> in.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw malformed("FlightData", e);
    }
    return new Data(descriptor, header, metadata, body);
  }

  /** The table that a FlightDescriptor's path names. */
  static TableName table(ByteBuffer descriptor) {
    List<String> path = new ArrayList<>();
    CodedInputStream in = CodedInputStream.newInstance(descriptor);
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if (tag == DESCRIPTOR_PATH) {
          path.add(in.readStringRequireUtf8());
        } else {
          in.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw malformed("FlightDescriptor", e);
    }
    if (path.isEmpty()) {
      throw new FirthException(ErrorCode.INVALID, "DoPut needs the path [namespace, table]");
    }
    return TableName.parse(String.join(".", path));
  }

  static byte[] putResult(byte[] metadata) {
    byte[] message =
        new byte[CodedOutputStream.computeByteArraySize(RESULT_METADATA_FIELD, metadata)];
    try {
      CodedOutputStream.newInstance(message).writeByteArray(RESULT_METADATA_FIELD, metadata);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return message;
  }

  private static FirthException malformed(String type, IOException cause) {
    return new FirthException(ErrorCode.INVALID, "Malformed " + type + ": " + cause.getMessage());
  }

  /**
   * Only puts the compression's code before a message. {@link PutStream} expands it, within the
   * node's memory for bodies, which gRPC knows nothing of.
   */
  private record Marker(Compression compression) implements Decompressor {
    @Override
    public String getMessageEncoding() {
      return compression.text();
    }

    @Override
    public InputStream decompress(InputStream in) {
      return new SequenceInputStream(new ByteArrayInputStream(new byte[] {compression.code()}), in);
    }
  }

  private static final class RawBytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream in) {
      try {
        if (!(in instanceof KnownLength known)) {
          return in.readAllBytes();
        }
        byte[] message = new byte[known.available()];
        in.readNBytes(message, 0, message.length);
        return message;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
