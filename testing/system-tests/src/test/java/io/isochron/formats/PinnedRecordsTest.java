package io.isochron.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.rpc.Method;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Records are encoded by their declarations, so those are held to listings in docs/formats. */
class PinnedRecordsTest {
  private static final String METHOD = "method ";
  private static final List<String> DERIVERS = List.of("Codec", "Method", "FileSet");

  private static Path listing(int format) {
    return Tools.checkout().resolve("docs/formats/records-" + format + ".txt");
  }

  static IntStream earlierFormats() {
    return IntStream.range(1, Format.CURRENT);
  }

  @ParameterizedTest
  @MethodSource("earlierFormats")
  void whatAnEarlierFormatStoredOrSentStillReadsTheSame(int format) throws Exception {
    List<String> pinned = Files.readAllLines(listing(format));
    List<Class<?>> types = new ArrayList<>();
    for (String line : pinned) {
      if (!line.startsWith(METHOD)) {
        types.add(Class.forName(Declarations.PREFIX + line.substring(0, line.indexOf(' '))));
      }
    }
    List<String> known = new ArrayList<>(Declarations.of(types, format));
    Files.readAllLines(listing(Format.CURRENT)).stream()
        .filter(line -> line.startsWith(METHOD))
        .forEach(known::add);
    assertThat(pinned.stream().filter(line -> !known.contains(line)))
        .as("what format %d had, and has changed without @Since", format)
        .isEmpty();
  }

  @Test
  void noRecordOrMessageChangesUnnoticed() throws IOException, ReflectiveOperationException {
    List<Class<?>> encoded = new ArrayList<>();
    SortedSet<String> lines = new TreeSet<>();
    for (var type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(place -> !place.contains("testkit"))
            .importPackages("io.isochron")) {
      // A codec is only ever derived from a class literal.
      boolean derives =
          type.getCodeUnitCallsFromSelf().stream()
              .anyMatch(call -> DERIVERS.contains(call.getTargetOwner().getSimpleName()));
      // A class also names itself for its logger.
      boolean hasCodec =
          type.getFields().stream().anyMatch(it -> it.getRawType().isEquivalentTo(Codec.class));
      for (var literal : type.getReferencedClassObjects()) {
        Class<?> named = literal.getValue().reflect();
        boolean encodes = derives && (hasCodec || !named.equals(type.reflect()));
        if (encodes && (named.isRecord() || named.isSealed())) {
          encoded.add(named);
        }
      }
      if (type.getFields().stream().anyMatch(it -> it.getRawType().isEquivalentTo(Method.class))) {
        addMethods(type.reflect(), lines);
      }
    }
    lines.addAll(Declarations.of(encoded, Format.CURRENT));
    if (Boolean.getBoolean("pin")) {
      Files.write(listing(Format.CURRENT), lines);
    }
    assertThat(lines)
        .as("once format %d is released, a change needs the next; -Dpin lists it", Format.CURRENT)
        .containsExactlyElementsOf(Files.readAllLines(listing(Format.CURRENT)));
  }

  private static void addMethods(Class<?> type, SortedSet<String> lines)
      throws IllegalAccessException {
    for (Field field : type.getDeclaredFields()) {
      if (field.getType() == Method.class && Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        String types =
            field
                .getGenericType()
                .getTypeName()
                .replace(Method.class.getName(), "")
                .replace(Declarations.PREFIX, "");
        lines.add(METHOD + ((Method<?, ?>) field.get(null)).name() + " " + types);
      }
    }
  }

  record Grown(long kept, @Since(2) String added, int forgotten) {}

  @Test
  void aComponentAddedWithoutItsVersionShowsInTheEarlierFormat() {
    assertThat(Declarations.of(List.of(Grown.class), 1))
        .containsExactly("formats.PinnedRecordsTest$Grown (kept: long, forgotten: int)");
  }
}
