package io.isochron.coordinator.read;

import io.isochron.core.batch.Shards;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.nodeapi.ReadCalls;
import org.jspecify.annotations.Nullable;

/**
 * How large a lookup's reply may be. A large one is paid for before it is asked for, and so is each
 * hedge of it, until that reply too has come.
 *
 * @param payer a hold of the client that pays; null for a light reply
 */
record ReplyRoom(int mostBytes, @Nullable Hold payer) {
  /** Such replies arrive one to a connection at a time, which bounds them well enough. */
  static final ReplyRoom LIGHT = new ReplyRoom(ReadCalls.Lookup.MOST_BYTES / Shards.DEFAULT, null);

  /** A reply is held as it arrived and as it is decoded. */
  private static final int COPIES = 2;

  /** A node sends so many bytes in about the time that it takes to look up a key. */
  private static final int BYTES_A_KEY = 16 << 10;

  /** Returns what gives the room back, or null if there is none for a hedge. Throws 53200. */
  @Nullable Runnable reserve(boolean isHedge) {
    if (payer == null) {
      return () -> {};
    }
    Hold reply = payer.another();
    if (!isHedge) {
      reply.set((long) COPIES * mostBytes);
    } else if (!reply.trySet((long) COPIES * mostBytes, Need.SPARE)) {
      return null;
    }
    return reply::close;
  }

  /** The work of answering for so many keys, counted in keys. */
  int effort(int keys) {
    return payer == null ? keys : keys + mostBytes / BYTES_A_KEY;
  }
}
