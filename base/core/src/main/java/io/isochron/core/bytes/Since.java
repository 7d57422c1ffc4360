package io.isochron.core.bytes;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The {@link Format} that added a component, a case or a constant to what is stored or sent. From
 * an earlier one a component reads as null if it may be null, and otherwise as false, zero, empty,
 * or an enum's first constant.
 *
 * <p>In an earlier format a component with that value is left out. Any other value is refused with
 * {@code NOT_SUPPORTED}, as is a new case or constant, so nothing is ever dropped silently.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
