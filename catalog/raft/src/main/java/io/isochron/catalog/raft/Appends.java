package io.isochron.catalog.raft;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;

/**
 * Hands Ratis the entries that this member is sent, and lets it confirm only those that are on the
 * disk. It confirms at once any that it already has in memory.
 */
final class Appends {
  private final RatisMachine machine;

  Appends(RatisMachine machine) {
    this.machine = machine;
  }

  /** One at a time, each once the one before has been answered. */
  CompletableFuture<AppendEntriesReplyProto> take(
      RaftServer raft, AppendEntriesRequestProto request) throws IOException {
    RaftLog log =
        raft.getDivision(ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
            .getRaftLog();
    boolean cuts = request.getEntriesList().stream().anyMatch(entry -> conflicts(log, entry));
    return raft.appendEntriesAsync(request)
        .thenApply(
            reply -> {
              if (reply.getResult() != AppendResult.SUCCESS) {
                return reply;
              }
              if (reply.getMatchIndex() > log.getFlushIndex()) {
                throw SqlState.NODE_UNREACHABLE.error(
                    "entry %d is not yet on the disk".formatted(reply.getMatchIndex()));
              }
              if (cuts) {
                // A file may have been made again under its old name, which looks like no change.
                machine.syncNames();
              }
              return reply;
            });
  }

  private static boolean conflicts(RaftLog log, LogEntryProto entry) {
    TermIndex held = log.getTermIndex(entry.getIndex());
    return held != null && held.getTerm() != entry.getTerm();
  }
}
