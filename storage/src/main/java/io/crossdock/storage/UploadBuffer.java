package io.crossdock.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The body of one request, in pages, because G1 needs contiguous free regions for a large array.
 */
final class UploadBuffer {
  static final int PAGE_BYTES = 64 << 10;
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(15);
  private static final int MIN_BYTES_PER_SECOND = 512 << 10;

  private final List<byte[]> pages = new ArrayList<>();
  private int sizeBytes;

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Appends bytes up to the end of a page, and returns their count. */
  int appendBytes(byte[] bytes, int offset, int length) {
    int pageOffset = sizeBytes % PAGE_BYTES;
    if (pageOffset == 0) {
      pages.add(new byte[PAGE_BYTES]);
    }
    int count = Math.min(length, PAGE_BYTES - pageOffset);
    System.arraycopy(bytes, offset, pages.getLast(), pageOffset, count);
    sizeBytes += count;
    return count;
  }

  RequestBody createBody() {
    return RequestBody.fromContentProvider(this::openStream, sizeBytes, "application/octet-stream");
  }

  /** Returns the header Content-MD5, which a bucket with Object Lock retention requires. */
  String computeMd5() throws IOException {
    return Md5Utils.md5AsBase64(openStream());
  }

  /** The socket timeout does not apply to a blocked write, such as one to a frozen server. */
  void setTimeout(AwsRequestOverrideConfiguration.Builder request) {
    request.apiCallAttemptTimeout(MIN_TIMEOUT.plusSeconds(sizeBytes / MIN_BYTES_PER_SECOND));
  }

  private InputStream openStream() {
    return new SequenceInputStream(
        Collections.enumeration(
            IntStream.range(0, pages.size())
                .mapToObj(page ->
                    new ByteArrayInputStream(
                        pages.get(page), 0, Math.min(PAGE_BYTES, sizeBytes - page * PAGE_BYTES)))
                .toList()));
  }
}
