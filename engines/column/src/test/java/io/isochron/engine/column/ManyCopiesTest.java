package io.isochron.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.disk.Disk;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.testkit.sim.SimDisk;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ManyCopiesTest {
  private static final int COPIES = 500;

  @Test
  void openingAndDroppingCopiesTakesLinearTime() {
    Disk disk = new SimDisk(1).mount();
    for (int table = 0; table < COPIES; table++) {
      disk.folder(new CopyId(table, 0) + ".0");
    }
    AtomicLong listed = new AtomicLong();
    Engine engine = new ColumnProvider().open(countingNames(disk, listed), 1 << 20);
    for (CopyId id : engine.stored()) {
      engine.open(id).close();
      engine.drop(id);
    }
    assertThat(disk.list()).isEmpty();
    assertThat(listed).hasValue(COPIES);
  }

  @Test
  void aCopyThatNeverGetsARowCostsTheDiskNothing() {
    SimDisk disk = new SimDisk(1);
    Engine engine = new ColumnProvider().open(disk.mount(), 1 << 20);
    long before = disk.operations();
    try (Copy copy = engine.open(new CopyId(1, 1))) {
      copy.checkpoint();
      copy.verify();
    }
    engine.drop(new CopyId(1, 1));
    assertThat(disk.operations()).isEqualTo(before);
  }

  private static Disk countingNames(Disk disk, AtomicLong names) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              names.addAndGet(result instanceof List<?> list ? list.size() : 0);
              return result;
            });
  }
}
