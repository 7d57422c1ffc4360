package io.isochron.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Origin;
import io.isochron.catalog.state.Table;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.isochron");

  /** The code that the simulation drives. */
  private static final String[] SIMULATED =
      packages(
          "nodeapi host coordinator supervisor engine catalog.machine catalog.format4 catalog.diff catalog.member catalog.client catalog.history");

  @ParameterizedTest
  @CsvSource({
    "core, ''",
    "rpc, core",
    "pgvalues, core",
    "engine, core pgvalues",
    "catalog, core rpc",
    "memorycatalog, core rpc catalog",
    "cold, core pgvalues catalog engine",
    "nodeapi, core rpc catalog engine",
    "host, core rpc catalog engine cold nodeapi",
    "coordinator, core pgvalues rpc catalog engine nodeapi",
    "executor, core pgvalues engine",
    "sql, core pgvalues engine executor",
    "pgwire, core pgvalues rpc",
    "gateway, core pgvalues rpc catalog engine nodeapi coordinator executor sql pgwire",
    "console, core rpc catalog nodeapi coordinator gateway",
    "supervisor, core rpc catalog engine nodeapi coordinator",
    "config, core rpc catalog engine cold",
    "client, core pgvalues rpc catalog config",
    "loader, core pgvalues rpc catalog config client",
    "feeds, core pgvalues config client",
    "backup, core rpc catalog engine cold nodeapi host coordinator config client",
    "node, core rpc catalog memorycatalog pgwire engine cold nodeapi host executor coordinator supervisor gateway console config client backup",
    "cli, core rpc catalog config client loader feeds backup node",
  })
  void dependenciesPointOneWay(String module, String allowed) {
    classes()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .onlyDependOnClassesThat(
            resideOutsideOfPackage("io.isochron..")
                .or(resideInAnyPackage(packages(module + " " + allowed))))
        .check(CODE);
  }

  @ParameterizedTest
  @CsvSource({
    "row",
    "column",
    "memory",
    "analytic",
    "postgres",
    "valkey",
    "clickhouse",
    "tarantool"
  })
  void anEngineIsKnownOnlyThroughTheInterface(String engine) {
    String[] own = packages("engine." + engine);
    classes()
        .that()
        .resideInAnyPackage(own)
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAnyPackage(own)
        .check(CODE);
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.ratis.., catalog.raft",
    "org.apache.calcite.., sql",
    "org.apache.kafka.., feeds",
    "org.apache.parquet.., cold",
    "redis.clients.., engine.valkey",
    "io.tarantool.., engine.tarantool",
    "io.prometheus.., console",
    "io.netty.., rpc pgwire gateway console config node engine.tarantool"
  })
  void aLargeLibraryStaysBehindItsModules(String library, String modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(CODE);
  }

  @ParameterizedTest
  @CsvSource({
    "rows, engine.row engine.memory",
    "columns, engine.column engine.analytic",
    "files, engine.rows engine.columns engine.row engine.memory engine.column engine.analytic testkit"
  })
  void sharedStorageIsKnownOnlyToTheEnginesBuiltOnIt(String storage, String users) {
    classes()
        .that()
        .resideInAnyPackage(packages("engine." + storage))
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAnyPackage(packages("engine." + storage + " " + users))
        .check(CODE);
  }

  @Test
  void onlyALogicalTableJoinsItsGenerations() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(LogicalTable.class, Table.class)
        .should()
        .callMethod(Origin.class, "predecessor")
        .check(CODE);
    noClasses()
        .that()
        .resideOutsideOfPackages(packages("catalog.state catalog.machine catalog.format4"))
        .should()
        .callMethod(LogicalTable.Id.class, "first")
        .orShould()
        .callConstructor(LogicalTable.Id.class, int.class)
        .check(CODE);
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("io.isochron.(*)..").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void simulatedCodeTakesItsClockThreadsAndFilesFromOutside() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadLocalRandom.class, Files.class, FileChannel.class)
        .check(CODE);
  }

  private static String[] packages(String names) {
    return Stream.of(names.strip().split(" ", -1))
        .map(name -> "io.isochron." + name + "..")
        .toArray(String[]::new);
  }
}
