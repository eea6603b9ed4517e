package io.curie.server;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses the paths that users type. The file system accepts {@code s3://bucket/backups} as the
 * relative path {@code s3:/bucket/backups}, so data that was meant to leave the machine would stay.
 */
public final class PathConverter implements ITypeConverter<Path> {
  /** A URL, the {@code host:/path} or {@code user@host:path} of scp, or a bucket of restic. */
  private static final Pattern REMOTE_LOCATION =
      Pattern.compile(
          "://|^[^/]+:/|^[^/@]+@[^/]+:|^(?:s3|gs|gcs|az|azure|b2|swift|sftp|rclone|hdfs|file):",
          Pattern.CASE_INSENSITIVE);

  @Override
  public Path convert(String text) {
    try {
      return parsePath(text);
    } catch (IllegalArgumentException e) {
      // Picocli would add the text to the message of any other exception.
      throw new TypeConversionException(e.getMessage());
    }
  }

  /**
   * Returns the path that {@code text} names.
   *
   * @throws IllegalArgumentException if it looks like a remote location. The message omits {@code
   *     text}, because a URL can hold a password.
   */
  public static Path parsePath(String text) {
    if (REMOTE_LOCATION.matcher(text).find()) {
      throw new IllegalArgumentException(
          "this looks like a URL or a remote location, but must be a local path; use a mounted directory, or copy the files with another program. Start a local path of this form with ./ and write single slashes");
    }
    return Path.of(text);
  }
}
