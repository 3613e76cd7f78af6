package dev.firth.server.flight;

import io.netty.buffer.ByteBuf;

/** Follows where one call's messages begin and end, as its bytes arrive. */
final class MessageBounds {
  private int prefixBytes;
  private long length;
  private long missingBytes;
  private int wholeMessages;
  private boolean tooLarge;

  /** How many of these bytes come before any message that is too large. It consumes none. */
  int follow(ByteBuf in) {
    int at = in.readerIndex();
    while (at < in.writerIndex() && !tooLarge) {
      if (prefixBytes < Inbox.PREFIX_BYTES) {
        // The flag is shifted out by the four bytes of the length.
        length = (length << Byte.SIZE | in.getUnsignedByte(at++)) & 0xffff_ffffL;
        if (++prefixBytes < Inbox.PREFIX_BYTES) {
          continue;
        } else if (length > FlightServer.MESSAGE_BYTES) {
          tooLarge = true;
          return Math.max(0, at - Inbox.PREFIX_BYTES - in.readerIndex());
        }
        missingBytes = length;
      }
      int count = (int) Math.min(missingBytes, in.writerIndex() - at);
      at += count;
      missingBytes -= count;
      if (missingBytes == 0) {
        wholeMessages++;
        prefixBytes = 0;
      }
    }
    return at - in.readerIndex();
  }

  /** Notes that the oldest message has been served. */
  void finished() {
    wholeMessages--;
  }

  /** What is missing of the message whose turn it is. */
  long awaitedBytes() {
    return wholeMessages == 0 ? missingBytes : 0;
  }

  /** The length of the message whose turn it is, if that is too large, and otherwise 0. */
  long excessiveLength() {
    return wholeMessages == 0 && tooLarge ? length : 0;
  }

  boolean hasSeenTooLarge() {
    return tooLarge;
  }
}
