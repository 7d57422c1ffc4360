package io.isochron.formats;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.Since;
import io.isochron.core.bytes.StandsFor;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lines that fix the bytes of some types in one format: one for each record that they reach,
 * each case of a sealed interface, and each constant of an enum.
 */
final class Declarations {
  static final String PREFIX = "io.isochron.";

  private final int format;
  private final SortedSet<String> lines = new TreeSet<>();
  private final SortedSet<String> seen = new TreeSet<>();

  private Declarations(int format) {
    this.format = format;
  }

  static SortedSet<String> of(List<Class<?>> roots, int format) {
    Declarations declarations = new Declarations(format);
    roots.forEach(declarations::name);
    return declarations.lines;
  }

  private String name(Type type) {
    if (type instanceof ParameterizedType generic) {
      return name(generic.getRawType())
          + Stream.of(generic.getActualTypeArguments())
              .map(this::name)
              .collect(joining(", ", "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    StandsFor wrapped = plain.getAnnotation(StandsFor.class);
    if (wrapped != null) {
      assertThat(plain.getRecordComponents())
          .singleElement()
          .matches(
              it -> MethodType.methodType(it.getType()).wrap().returnType() == wrapped.value());
      return name(wrapped.value());
    }
    if (!plain.getName().startsWith(PREFIX)) {
      return plain.getSimpleName();
    }
    String name = plain.getName().substring(PREFIX.length());
    if (seen.add(name)) {
      declare(name, plain);
    }
    return name;
  }

  private void declare(String name, Class<?> type) {
    if (type.isRecord()) {
      lines.add(
          Stream.of(type.getRecordComponents())
              .filter(it -> since(it) <= format)
              .map(this::describe)
              .collect(joining(", ", name + " (", ")")));
    } else if (type.isEnum()) {
      Stream.of(type.getFields())
          .filter(it -> it.isEnumConstant() && since(it) <= format)
          .forEach(it -> lines.add(name + " = " + it.getName()));
    } else {
      assertThat(type.isSealed()).as("%s, reached among %s", type, seen).isTrue();
      cases(type)
          .filter(it -> since(it) <= format)
          .forEach(it -> lines.add(name + " | " + name(it)));
    }
  }

  private static Stream<Class<?>> cases(Class<?> type) {
    return type.isRecord() || type.isEnum()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(Declarations::cases);
  }

  private String describe(RecordComponent component) {
    boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return component.getName() + ": " + name(component.getGenericType()) + (nullable ? "?" : "");
  }

  private static int since(AnnotatedElement declared) {
    Since since = declared.getAnnotation(Since.class);
    return since == null ? 1 : since.value();
  }
}
