package io.isochron.catalog.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/** The parts of a running Ratis that we replace, and for which it has no setting. */
final class RatisInternals {
  private RatisInternals() {}

  static void setTimeouts(RaftServer.Division division, DivisionProperties timeouts) {
    set(division, "divisionProperties", timeouts);
  }

  /**
   * Has a follower answer an append on the thread that synced it. Ratis would wake one of its pool
   * for that, which every commit would wait for.
   */
  static void answerFromTheLog(RaftServer.Division division, BooleanSupplier isLogThread) {
    set(
        division,
        "serverExecutor",
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("raft-server-", 1).factory()) {
          @Override
          public void execute(Runnable task) {
            if (isLogThread.getAsBoolean()) {
              task.run();
            } else {
              super.execute(task);
            }
          }
        });
  }

  static void setVoteFile(
      RaftServer.Division division, UnaryOperator<RaftStorageMetadataFile> wrap) {
    RaftStorage storage = division.getRaftStorage();
    set(
        division.getRaftLog(),
        "storage",
        new RaftStorage() {
          @Override
          public RaftStorageMetadataFile getMetadataFile() {
            return wrap.apply(storage.getMetadataFile());
          }

          @Override
          public void initialize() throws IOException {
            storage.initialize();
          }

          @Override
          public RaftStorageDirectory getStorageDir() {
            return storage.getStorageDir();
          }

          @Override
          public RaftServerConfigKeys.Log.CorruptionPolicy getLogCorruptionPolicy() {
            return storage.getLogCorruptionPolicy();
          }

          @Override
          public void close() throws IOException {
            storage.close();
          }
        });
  }

  private static void set(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Ratis keeps its " + name + " elsewhere", e);
    }
  }
}
