package dev.deltaforge.api.input;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an input's record type whose keys may have unpaired surrogates. Each becomes U+FFFD, so
 * keys that differ only in those are one key. Without this, such a line has its batch refused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ReplacesSurrogates {}
