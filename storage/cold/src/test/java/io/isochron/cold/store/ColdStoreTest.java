package io.isochron.cold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import io.isochron.cold.ClusterStore;
import io.isochron.cold.ColdName;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.testkit.tools.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdStoreTest {
  private static final byte[] BYTES = {0, 1, 2, 3, 4, 5, 6, 7};

  @TempDir Path folder;

  @Test
  void aFolderKeepsTheContractAndIsNotMadeAgainWhenItIsAway() throws IOException {
    Path cold = Files.createDirectory(folder.resolve("cold"));
    ColdStore store = FolderStore.at(cold, new UUID(1, 2));
    assertKeepsTheContract(store);
    Files.move(cold, folder.resolve("away"));
    assertUnreachable(store);
    assertThat(cold).doesNotExist();
  }

  @Test
  void aFolderThatGoesAwayDuringACallIsNotDamaged() throws IOException {
    Path cold = Files.createDirectory(folder.resolve("cold"));
    LocalDisk found = new LocalDisk(cold, new UUID(1, 2));
    ColdStore store = new ClusterStore(new FolderStore(() -> found), new UUID(1, 2));
    store.put("kept", BYTES, 8);
    Files.move(cold, folder.resolve("away"));
    assertFails(SqlState.IO_ERROR, () -> store.put("next", BYTES, 8));
    assertFails(SqlState.IO_ERROR, () -> store.list(""));
    assertFails(SqlState.IO_ERROR, () -> store.read("kept", 0, 1));
  }

  @Test
  void anEmptyMountPointIsAwayAndNotDamaged() {
    UUID cluster = new UUID(1, 2);
    ColdStore store = new ClusterStore(FolderStore.at(folder, cluster), cluster);
    store.put(ColdName.prefix(new UUID(3, 4)) + "other", BYTES, 8);
    assertFails(SqlState.IO_ERROR, () -> store.read("lost", 0, 1));
    store.put(ColdName.prefix(cluster) + "kept", BYTES, 8);
    assertFails(SqlState.DAMAGED, () -> store.read("lost", 0, 1));
  }

  @Test
  void aBucketKeepsTheContractAndListsPastItsFirstPage() throws Exception {
    try (S3Server server = new S3Server(folder)) {
      ColdStore store = bucket(server, S3Server.BUCKET, server.secretKey());
      assertKeepsTheContract(store);
      List<String> names = IntStream.range(0, 1010).mapToObj(n -> "many-" + n).toList();
      names.parallelStream().forEach(name -> store.put(name, BYTES, 1));
      assertThat(store.list("many-")).containsExactlyInAnyOrderElementsOf(names);

      assertUnreachable(bucket(server, S3Server.BUCKET, "not the secret key"));
      assertUnreachable(bucket(server, "no-such-bucket", server.secretKey()));
      server.stop();
      assertUnreachable(store);
    }
  }

  @Test
  void aVersionedBucketKeepsNothingOfADeletedFile() throws Exception {
    try (S3Server server = new S3Server(folder)) {
      ColdStore store = bucket(server, S3Server.BUCKET, server.secretKey());
      S3Requests requests =
          new S3Requests(
              new S3Store.Bucket(server.endpoint(), S3Server.REGION, S3Server.BUCKET),
              new S3Store.Access(server.accessKey(), server.secretKey(), null, null),
              Duration.ofSeconds(10),
              Duration.ofSeconds(10),
              InstantSource.system());
      store.put("gone", BYTES, 8);
      requests.requireOk(
          requests.send(
              requests
                  .bucket()
                  .method(HttpMethod.PUT)
                  .query("versioning", "")
                  .requestBody(
                      "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")));
      store.put("mark", BYTES, 0);
      store.delete("mark");
      store.put("gone", BYTES, 8);
      requests.send(requests.object("gone").method(HttpMethod.DELETE));
      store.put("gone", BYTES, 8);
      store.put("gone.not", BYTES, 8);
      store.destroy("gone");

      XmlElement left =
          S3Requests.xml(requests.send(requests.bucket().query("versions", ""))).orElseThrow();
      assertThat(left.children().stream().map(it -> S3Requests.field(it, "Key")))
          .filteredOn(key -> !key.isEmpty())
          .containsExactly("gone.not");
    }
  }

  @Test
  void aCopyOfAMountsRootShowsByItsWitness() throws IOException {
    UUID cluster = new UUID(1, 2);
    Path original = Files.createDirectory(folder.resolve("original"));
    Path copy = Files.createDirectory(folder.resolve("copy"));
    ColdStore store = FolderStore.at(original, cluster);
    ColdStore other = FolderStore.at(copy, cluster);
    long before = store.identity();
    long inodeOfCopy = other.identity();
    new CopyWitness(original, cluster).leave();
    try (Stream<Path> all = Files.walk(original.resolve(CopyWitness.NAME))) {
      for (Path each : all.toList()) {
        Files.copy(each, copy.resolve(original.relativize(each)));
      }
    }
    new CopyWitness(copy, cluster).leave();
    assertThat(store.identity()).isEqualTo(before);
    assertThat(other.identity()).isNotEqualTo(inodeOfCopy).isEqualTo(other.identity());
  }

  @Test
  void aBucketCanBeUsedWhileTheClockStepsEitherWay() throws Exception {
    AtomicLong hours = new AtomicLong();
    try (S3Server server = new S3Server(folder)) {
      ColdStore store =
          new S3Store(
              new S3Store.Bucket(server.endpoint(), S3Server.REGION, S3Server.BUCKET),
              new S3Store.Access(server.accessKey(), server.secretKey(), null, null),
              Duration.ZERO,
              Duration.ofSeconds(10),
              () -> Instant.now().plus(hours.get(), ChronoUnit.HOURS));
      hours.set(1);
      store.put("a", BYTES, 8);
      hours.set(-1);
      assertThat(store.read("a", 0, 8)).isEqualTo(BYTES);
      hours.set(0);
      assertThat(store.list("")).containsExactly("a");
    }
  }

  private static ColdStore bucket(S3Server server, String name, String secretKey) {
    return new S3Store(
        new S3Store.Bucket(server.endpoint(), S3Server.REGION, name),
        new S3Store.Access(server.accessKey(), secretKey, null, null),
        Duration.ofMillis(500));
  }

  private static void assertKeepsTheContract(ColdStore store) {
    assertThat(store.list("a")).isEmpty();
    store.put("a_1.parquet", BYTES, 6);
    store.put("b_1.parquet", BYTES, 8);
    assertThat(store.list("a")).containsExactly("a_1.parquet");
    assertThat(store.read("a_1.parquet", 2, 4)).containsExactly(2, 3, 4, 5);
    assertThat(store.size("a_1.parquet")).isEqualTo(6);
    assertFails(SqlState.DAMAGED, () -> store.size("a_2.parquet"));
    assertFails(SqlState.DAMAGED, () -> store.read("a_1.parquet", 2, 5));
    assertFails(SqlState.DAMAGED, () -> store.read("a_1.parquet", 6, 1));
    store.delete("a_1.parquet");
    store.delete("a_1.parquet");
    assertFails(SqlState.DAMAGED, () -> store.read("a_1.parquet", 0, 1));
    assertThat(store.list("")).containsExactly("b_1.parquet");
  }

  private static void assertUnreachable(ColdStore store) {
    assertFails(SqlState.IO_ERROR, () -> store.read("b_1.parquet", 0, 1));
    assertFails(SqlState.IO_ERROR, () -> store.put("c", BYTES, 8));
    assertFails(SqlState.IO_ERROR, () -> store.list(""));
    assertFails(SqlState.IO_ERROR, () -> store.delete("b_1.parquet"));
  }

  private static void assertFails(SqlState state, Runnable call) {
    assertThat(catchThrowableOfType(IsochronException.class, call::run))
        .extracting(IsochronException::state)
        .isEqualTo(state);
  }
}
