package io.curie.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.curie.server.net.Endpoint;
import io.curie.server.net.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's TLS files, and again for new connections whenever they change and are valid. */
final class CertificateReloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateReloader.class);
  private static final long POLL_SECONDS = 2;

  private final NodeConfig.Tls files;
  private final Endpoint ownEndpoint;
  private final TlsContexts contexts;
  private final ScheduledExecutorService executor;
  private List<String> lastContents;
  private String lastFailure = "";

  CertificateReloader(NodeConfig.Tls files, Endpoint ownEndpoint) {
    this.files = files;
    this.ownEndpoint = ownEndpoint;
    try {
      lastContents = readContents();
      contexts = loadContexts();
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "tls: " + (e instanceof IOException ? e : e.getMessage()), e);
    }
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificates").factory());
    executor.scheduleWithFixedDelay(this::reloadIfChanged, POLL_SECONDS, POLL_SECONDS, SECONDS);
  }

  TlsContexts getContexts() {
    return contexts;
  }

  synchronized void reloadIfChanged() {
    try {
      List<String> contents = readContents();
      if (!contents.equals(lastContents)) {
        // Files that fail are tried again, because a certificate may not be valid yet.
        contexts.replaceWith(loadContexts());
        lastContents = contents;
        lastFailure = "";
        LOG.info("reloaded the TLS files, valid until {}", contexts.getCertificateExpiry());
      }
    } catch (IOException | RuntimeException e) {
      if (!lastFailure.equals(e.toString())) {
        lastFailure = e.toString();
        LOG.warn("keeping the previous TLS files: {}", lastFailure);
      }
    }
  }

  private List<String> readContents() throws IOException {
    return List.of(
        Files.readString(files.caCertificate(), ISO_8859_1),
        Files.readString(files.certificate(), ISO_8859_1),
        Files.readString(files.privateKey(), ISO_8859_1));
  }

  private TlsContexts loadContexts() throws IOException {
    var loaded = new TlsContexts(files.caCertificate(), files.certificate(), files.privateKey());
    loaded.checkOwnCertificate(ownEndpoint);
    return loaded;
  }

  @Override
  public void close() {
    executor.close();
  }
}
