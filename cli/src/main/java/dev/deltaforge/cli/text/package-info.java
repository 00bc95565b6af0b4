/** Results as a person reads them. Programs ask for {@code --json} instead. */
package dev.deltaforge.cli.text;
