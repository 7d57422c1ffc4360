package io.isochron.catalog.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we differ from Ratis's defaults, and why. */
final class RatisSettings {
  static final SizeInBytes LARGEST_APPEND = SizeInBytes.valueOf(8 << 20);
  static final SizeInBytes WRITE_BUFFER = SizeInBytes.valueOf(9 << 20);

  /**
   * Ratis notices a silent leader after one to two election timeouts, so these keep a failover near
   * 1 s. Heartbeats go out at half the least.
   */
  private static final TimeDuration LEAST_ELECTION_TIMEOUT =
      TimeDuration.valueOf(350, MILLISECONDS);

  private static final TimeDuration MOST_ELECTION_TIMEOUT = TimeDuration.valueOf(600, MILLISECONDS);

  static final TimeDuration MOST_FIRST_ELECTION_TIMEOUT = TimeDuration.valueOf(250, MILLISECONDS);

  /** Only whole segments are purged, so they are sized to the entries between snapshots. */
  private static final int SEGMENT_BYTES_AN_ENTRY = 128;

  /**
   * A new segment costs five syncs, and filling one with zeros ahead of its entries costs one. So
   * from this size up a segment is filled in several steps.
   */
  private static final int LEAST_STEP_BYTES = 1 << 20;

  private static final int STEPS_A_SEGMENT = 4;

  private RatisSettings() {}

  static int segmentBytes(int snapshotEntries) {
    int step = stepBytes(snapshotEntries);
    return step < LEAST_STEP_BYTES ? step : STEPS_A_SEGMENT * step;
  }

  private static int stepBytes(int snapshotEntries) {
    return SEGMENT_BYTES_AN_ENTRY * snapshotEntries;
  }

  /** How many entries before a snapshot stay in the log, for members that are a little behind. */
  static int keptEntries(int snapshotEntries) {
    return snapshotEntries / 4;
  }

  static RaftProperties of(Path storage, int snapshotEntries) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new NetworkRpc.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, LEAST_ELECTION_TIMEOUT);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, MOST_ELECTION_TIMEOUT);
    // Pre-vote keeps an eager newcomer from disturbing a leader.
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties, TimeDuration.valueOf(50, MILLISECONDS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, MOST_FIRST_ELECTION_TIMEOUT);
    // A leader that stepped down may hold the only log that can win, so it must soon stand again.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, MOST_ELECTION_TIMEOUT);
    // Between attempts to reach a dead member, every tenth of which Ratis logs.
    RaftServerConfigKeys.Rpc.setSleepTime(properties, TimeDuration.valueOf(100, MILLISECONDS));
    // A paused member carries on when it wakes.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(10, TimeUnit.SECONDS));

    // Commands carry their own ids, and no Ratis request is ever repeated.
    RaftServerConfigKeys.RetryCache.setExpiryTime(
        properties, TimeDuration.valueOf(5, TimeUnit.SECONDS));
    // Logging the commit index doubles the syncs, to guard against empty disks as the gate does.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // NetworkRpc hands over one append at a time.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);

    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(16 << 20));
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, LARGEST_APPEND);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(1 << 20));
    RaftServerConfigKeys.Log.setWriteBufferSize(properties, WRITE_BUFFER);
    SizeInBytes segment = SizeInBytes.valueOf(segmentBytes(snapshotEntries));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segment);
    RaftServerConfigKeys.Log.setPreallocatedSize(
        properties, SizeInBytes.valueOf(stepBytes(snapshotEntries)));
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(16 << 20));

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(
        properties, snapshotEntries + keptEntries(snapshotEntries));
    // A member that is away must not keep the log growing; it gets a snapshot instead.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    return properties;
  }
}
