/** Works out and checks the receipts of sealed tags, as {@code docs/formats/receipts.md} says. */
@NullMarked
package io.isochron.coordinator.receipts;

import org.jspecify.annotations.NullMarked;
