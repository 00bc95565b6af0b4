/** How a job declares an input: its record type, key, delete marker and validation. */
package dev.deltaforge.api.input;
