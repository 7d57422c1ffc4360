package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, laid out as in a release whose jars are this test's class path. */
class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"LC_ALL=C", "LANG=xx_YY.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_YY"})
  void argumentsAreUtf8WhateverTheLocale(String locale, @TempDir Path root) throws Exception {
    Files.copy(
        Path.of("../../isochron"), Files.createDirectory(root.resolve("bin")).resolve("isochron"));
    Path lib = Files.createDirectory(root.resolve("lib"));
    Files.createFile(lib.resolve("stamp"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(lib.resolve("isochron.jar")), manifest).close();

    ProcessBuilder shell =
        new ProcessBuilder("bash", "-c", locale + " bash bin/isochron $'Troms\\xc3\\xb8'");
    shell.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // No folder can be made there, so nothing is left running to record a cache.
    shell.environment().put("XDG_CACHE_HOME", lib.resolve("stamp").toString());
    Process process = shell.directory(root.toFile()).redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("'Troms\u00F8'");
  }
}
