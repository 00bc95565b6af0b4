/** The adapter for Kubernetes. It uses the client that Spark brings. */
package dev.deltaforge.kubernetes;
