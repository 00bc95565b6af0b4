package dev.deltaforge.api.input;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an input's record type whose CSV and TSV files mean what they say by RFC 4180: every row
 * under the header is a record, none above it is, and a backslash is text. Without this, a file
 * that looks otherwise, such as one with a second header, has its batch refused.
 *
 * <p>An unquoted {@code \N} still stands for no value. Keys that a spreadsheet has rounded alike
 * become one key.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface TrustedCsv {}
