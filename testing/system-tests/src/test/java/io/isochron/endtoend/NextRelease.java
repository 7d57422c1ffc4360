package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.Format;
import io.isochron.testkit.tools.Tools;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * A build that stands for the next release. It is this checkout with a few edits: a new format in
 * which every record has other bytes, a new component in {@code Tag}, and a new rule, by which
 * {@code CREATE TAG} moves an existing tag once.
 */
final class NextRelease {
  static final int FORMAT = Format.CURRENT + 1;

  /** In the replacement, {@code $0} is what was found and {@code NEXT} is the new format. */
  private record Edit(String file, String pattern, String replacement) {
    String applyTo(String source) {
      String edited = source.replaceFirst(pattern, replacement.replace("NEXT", "" + FORMAT));
      assertThat(edited).as("%s has %s", file, pattern).isNotEqualTo(source);
      return edited;
    }
  }

  private static final List<Edit> EDITS =
      List.of(
          new Edit("bytes/Format.java", "CURRENT = \\d+", "CURRENT = NEXT"),
          new Edit(
              "bytes/DerivedCodecs.java",
              "for \\(Part part : parts\\)",
              "if (out.format() >= NEXT) out.writeByte(0); $0"),
          new Edit(
              "bytes/DerivedCodecs.java",
              "@Nullable Object\\[] components =",
              """
              if (in.format() >= NEXT && in.readByte() != 0) throw new AssertionError(name + " is in another format");
              $0"""),
          new Edit(
              "state/Tag.java",
              "TagSeal seal\\) \\{",
              """
              TagSeal seal, @io.isochron.core.bytes.Since(NEXT) boolean moved) {
                public Tag(String name, long delta, List<Integer> tables, String user, Instant at, TagSeal kept) {
                  this(name, delta, tables, user, at, kept, false);
                }
              """),
          new Edit(
              "machine/Tags.java",
              "Command.CreateTag create\\) \\{",
              """
              $0
              Tag old = draft.tags.get(create.name());
              if (draft.formatVersion >= NEXT && old != null && !old.moved()) {
                draft.tags = draft.tags.plus(
                    old.name(), new Tag(old.name(), create.delta(), old.tables(), old.user(), draft.stamp, null, true));
                return;
              }
              """));

  private final String classPath;

  /** Compiles the edited sources, and those that have the format's number built in. */
  NextRelease(Path folder) throws IOException {
    String own = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-parameters", "-nowarn", "-cp", own, "-d", folder.toString()));
    for (Path source : mainSources()) {
      String text = Files.readString(source);
      String edited = text;
      for (Edit edit : EDITS) {
        edited = source.endsWith(edit.file) ? edit.applyTo(edited) : edited;
      }
      if (!edited.equals(text) || text.contains("Format.CURRENT")) {
        Path copy = Files.createTempDirectory(folder, "source").resolve(source.getFileName());
        arguments.add(Files.writeString(copy, edited).toString());
      }
    }
    StringWriter errors = new StringWriter();
    PrintWriter out = new PrintWriter(errors, true);
    int exit =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(out, out, arguments.toArray(String[]::new));
    assertThat(exit).as("%s", errors).isZero();
    classPath = folder + File.pathSeparator + own;
  }

  /** Stays out of the folders that a build beside this test is changing. */
  private static List<Path> mainSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.walk(Tools.checkout(), 2)) {
      for (Path root :
          modules.map(it -> it.resolve("src/main/java")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(root)) {
          files.filter(it -> it.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }

  /** Runs its {@code isochron} command. The nodes which that starts are of this build too. */
  Run run(Path cluster, String... arguments) throws Exception {
    ProcessBuilder builder = Run.builder(cluster, ".", arguments);
    builder.command().set(builder.command().indexOf("-cp") + 1, classPath);
    return Run.of(builder);
  }
}
