package io.isochron.catalog.raft;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.disk.Disk;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.Daemon;
import org.assertj.core.util.introspection.FieldSupport;

/** Faults of the disk under a running member's log, for which Ratis has no hooks. */
final class LogFaults {
  private LogFaults() {}

  /** The next write to the open file of the log finds no room. */
  static void fill(CatalogMember member) throws IOException {
    Object log = ((RaftServer.Division) field(member, "lifecycle.phase.log.division")).getRaftLog();
    Object file = field(log, "fileLogWorker.out.out");
    FileChannel real = (FileChannel) field(file, "fileChannel");
    set(file, "fileChannel", FileChannel.open(Path.of("/dev/full"), StandardOpenOption.WRITE));
    real.close();
  }

  /** Nothing is synced until the result is completed. */
  static CompletableFuture<?> holdSyncs(CatalogMember member) {
    CompletableFuture<?> released = new CompletableFuture<>();
    beforeEachUseOfItsFolder(member, _ -> released.join());
    return released;
  }

  /** The thread that syncs the log first looks at this folder. The hook gets the method's name. */
  static void beforeEachUseOfItsFolder(CatalogMember member, Consumer<String> hook) {
    Object folder = field(member, "lifecycle.phase.log.machine.folder");
    Object disk = field(folder, "disk");
    InvocationHandler hooked =
        (_, method, arguments) -> {
          hook.accept(method.getName());
          return method.invoke(disk, arguments);
        };
    set(
        folder,
        "disk",
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, hooked));
  }

  /** Gives a state that the member's disk then has in a snapshot. */
  static CatalogState saveSnapshot(CatalogMember member) {
    CatalogState state = member.running().replica().state();
    machineOf(member).saveSnapshot();
    return state;
  }

  static RatisMachine machineOf(CatalogMember member) {
    return (RatisMachine) field(member, "lifecycle.phase.log.machine");
  }

  /** While this is held, a member whose log has failed has not yet closed Ratis. */
  static Lock lockOf(CatalogMember member) {
    return (Lock) field(member, "lifecycle.lock");
  }

  /** Has one of Ratis's threads fail as they do on a closed log, and returns once it has ended. */
  static void failAThread(CatalogMember member) throws InterruptedException {
    Thread thread =
        Daemon.newBuilder()
            .setName("events")
            .setThreadGroup(
                ((RaftServer.Division) field(member, "lifecycle.phase.log.division"))
                    .getThreadGroup())
            .setRunnable(
                () -> {
                  throw new IllegalArgumentException("the log is CLOSED");
                })
            .build();
    thread.start();
    thread.join();
  }

  /** Does what the thread of an election that is long over would, once the member stands again. */
  static void winAnOldElection(CatalogMember member) throws ReflectiveOperationException {
    RaftServer.Division division =
        (RaftServer.Division) field(member, "lifecycle.phase.log.division");
    Method stand = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
    Method lead = division.getClass().getDeclaredMethod("changeToLeader");
    AccessibleObject.setAccessible(new Method[] {stand, lead}, true);
    synchronized (division) {
      if (division.getInfo().isFollower()) {
        stand.invoke(division, false);
      }
      lead.invoke(division);
    }
  }

  private static Object field(Object owner, String path) {
    return FieldSupport.EXTRACTION.fieldValue(path, Object.class, owner);
  }

  private static void set(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
