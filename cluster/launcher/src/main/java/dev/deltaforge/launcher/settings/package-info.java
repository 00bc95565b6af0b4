/**
 * Generates each daemon's configuration, anew at every start. It has three layers: the defaults in
 * this package's resources, which say why they are as they are; the addresses and folders that
 * follow from the description; and last the description's own settings.
 */
package dev.deltaforge.launcher.settings;
