package io.isochron.core.bytes;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that only gives its one component a type of its own. It has that component's
 * bytes, so it can take its place in a released format, whose listing goes on naming this type.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface StandsFor {
  Class<?> value();
}
