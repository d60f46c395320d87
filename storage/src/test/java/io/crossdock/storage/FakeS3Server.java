package io.crossdock.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The part of the S3 API that the blob store uses, for one bucket. It lists two keys per page,
 * denies presigned URLs as a bucket policy can, and requires Content-MD5 as a bucket with Object
 * Lock does.
 */
final class FakeS3Server implements AutoCloseable {
  private static final String PATH_PREFIX = "/bucket";
  private static final String WRITE_TOKEN_HEADER = "x-amz-meta-crossdock-write-token";
  private static final String TOKEN_NAME = "X-Amz-Security-Token";

  record ErrorReply(int status, String code) {}

  final TreeMap<String, byte[]> objects = new TreeMap<>();
  final Map<String, TreeMap<Integer, byte[]>> uploads = new HashMap<>();
  final AtomicInteger unavailableReplyCount = new AtomicInteger();

  /** Replies that the next requests receive. */
  final Queue<ErrorReply> errorReplies = new ConcurrentLinkedQueue<>();

  /** Every part and range of such a key receives SlowDown. */
  final Set<String> throttledKeys = ConcurrentHashMap.newKeySet();

  final Queue<String> sessionTokens = new ConcurrentLinkedQueue<>();
  final Semaphore throttledReplies = new Semaphore(0);

  /**
   * The next request whose method and query start with such a text receives status 200 and no body.
   */
  final Set<String> emptyReplyPrefixes = ConcurrentHashMap.newKeySet();

  /** Repeats each PutObject and CopyObject so far, as a delayed duplicate of the request does. */
  final Queue<Runnable> putReplays = new ConcurrentLinkedQueue<>();

  /** So many completions take effect, but receive status 500. */
  final AtomicInteger lostCompletionReplyCount = new AtomicInteger();

  private final Map<String, String> uploadTokens = new HashMap<>();
  private final Map<String, String> objectTokens = new HashMap<>();
  final Queue<ErrorReply> errorRepliesToCompletions = new ConcurrentLinkedQueue<>();
  final AtomicInteger failingCompletionCount = new AtomicInteger();

  /** Null unless the bucket is versioned. Has "KEY data" and "KEY marker" for each deletion. */
  volatile @Nullable Set<String> oldVersions;

  volatile boolean deniesVersionDeletion;
  volatile boolean isMinio;

  /** The next deletion of such a key fails with the given code, in a reply with status 200. */
  final Map<String, String> deletionErrors = new ConcurrentHashMap<>();

  /** So many reads receive no reply, or one byte of their body every 500 ms. */
  final AtomicInteger silentReadCount = new AtomicInteger();

  final AtomicInteger slowReadCount = new AtomicInteger();

  final AtomicInteger batchDeletionCount = new AtomicInteger();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  FakeS3Server() throws IOException {
    server.createContext(PATH_PREFIX, this::stallOrHandle);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void stallOrHandle(HttpExchange exchange) throws IOException {
    if (slowReadCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      exchange.getResponseHeaders().set("ETag", "1");
      exchange.sendResponseHeaders(206, 1000);
      for (int i = 0; i < 1000; i++) {
        exchange.getResponseBody().write(0);
        exchange.getResponseBody().flush();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
      }
    } else if (silentReadCount.getAndUpdate(count -> Math.max(0, count - 1)) == 0) {
      handleRequest(exchange);
    }
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String key = exchange.getRequestURI().getPath().replaceFirst(PATH_PREFIX + "/?", "");
    Map<String, String> query = new HashMap<>();
    for (String parameter :
        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").split("&")) {
      String[] parts = parameter.split("=", 2);
      query.put(
          parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], StandardCharsets.UTF_8) : "");
    }
    sessionTokens.add(
        Objects.requireNonNullElse(
            exchange.getRequestHeaders().getFirst(TOKEN_NAME), query.getOrDefault(TOKEN_NAME, "")));
    boolean isCompletion =
        exchange.getRequestMethod().equals("POST") && query.containsKey("uploadId");
    ErrorReply error =
        isCompletion && errorReplies.isEmpty()
            ? errorRepliesToCompletions.poll()
            : errorReplies.poll();
    if (error != null) {
      sendXml(exchange, error.status(), "<Error><Code>%s</Code></Error>".formatted(error.code()));
    } else if (query.containsKey("X-Amz-Signature")) {
      sendXml(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
    } else if (emptyReplyPrefixes.removeIf(
        (exchange.getRequestMethod() + " " + exchange.getRequestURI().getQuery())::startsWith)) {
      exchange.sendResponseHeaders(200, -1);
    } else if (throttledKeys.contains(key) && exchange.getRequestMethod().matches("PUT|GET")) {
      sendXml(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
      throttledReplies.release();
    } else if (exchange.getRequestHeaders().containsKey("x-amz-copy-source")) {
      copyObject(exchange, key);
    } else if (exchange.getRequestMethod().equals("PUT")
        && !Md5Utils.md5AsBase64(body)
            .equals(exchange.getRequestHeaders().getFirst("Content-MD5"))) {
      sendXml(exchange, 400, "<Error><Code>InvalidRequest</Code></Error>");
    } else if (unavailableReplyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      sendXml(exchange, 503, "<Error><Code>ServiceUnavailable</Code></Error>");
    } else if (query.containsKey("versions") || query.containsKey("versionId")) {
      accessVersions(exchange, key, query);
    } else if (query.containsKey("list-type")) {
      listObjects(exchange, query);
    } else if (query.containsKey("delete")) {
      deleteObjects(exchange, new String(body, StandardCharsets.UTF_8));
    } else if (query.containsKey("uploads") && key.isEmpty()) {
      String prefix = query.getOrDefault("prefix", "");
      exchange.getResponseHeaders().set("Server", isMinio ? "MinIO" : "AmazonS3");
      sendXml(
          exchange,
          200,
          uploads.keySet().stream()
              .filter(uploadKey ->
                  (isMinio && !prefix.isEmpty())
                      ? uploadKey.equals(prefix)
                      : uploadKey.startsWith(prefix))
              .map("<Upload><Key>%s</Key><UploadId>1</UploadId></Upload>"::formatted)
              .collect(
                  Collectors.joining(
                      "", "<ListMultipartUploadsResult>", "</ListMultipartUploadsResult>")));
    } else if (query.containsKey("uploads")) {
      uploads.put(key, new TreeMap<>());
      uploadTokens.put(key, exchange.getRequestHeaders().getFirst(WRITE_TOKEN_HEADER));
      sendXml(
          exchange,
          200,
          "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
    } else if (query.containsKey("uploadId") && !uploads.containsKey(key)) {
      sendXml(exchange, 404, "<Error><Code>NoSuchUpload</Code></Error>");
    } else if (query.containsKey("uploadId")) {
      continueUpload(exchange, key, query, body);
    } else {
      accessObject(exchange, key, body);
    }
    exchange.close();
  }

  private void accessVersions(HttpExchange exchange, String key, Map<String, String> query)
      throws IOException {
    if (oldVersions == null) {
      sendXml(exchange, 501, "<Error><Code>NotImplemented</Code></Error>");
    } else if (query.containsKey("versions")) {
      String entries =
          Stream.concat(
                  oldVersions.stream(), objects.keySet().stream().map(name -> name + " latest"))
              .filter(version -> version.startsWith(query.get("prefix")))
              .map(version -> version.split(" ", 2))
              .map(parts ->
                  "<%1$s><Key>%2$s</Key><VersionId>%3$s</VersionId><IsLatest>%4$b</IsLatest></%1$s>"
                      .formatted(
                          parts[1].equals("marker") ? "DeleteMarker" : "Version",
                          parts[0],
                          parts[1],
                          !parts[1].equals("data")))
              .collect(Collectors.joining());
      sendXml(
          exchange,
          200,
          "<ListVersionsResult><IsTruncated>false</IsTruncated>"
              + entries
              + "</ListVersionsResult>");
    } else if (deniesVersionDeletion && query.get("versionId").equals("data")) {
      sendXml(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
    } else {
      if (!oldVersions.remove(key + " " + query.get("versionId"))) {
        objects.remove(key);
      }
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private void copyObject(HttpExchange exchange, String key) throws IOException {
    String sourceKey =
        URLDecoder.decode(
                exchange.getRequestHeaders().getFirst("x-amz-copy-source"), StandardCharsets.UTF_8)
            .replaceFirst("^/?bucket/", "");
    Runnable copy =
        () -> objects.compute(key, (_, previous) -> objects.getOrDefault(sourceKey, previous));
    putReplays.add(copy);
    copy.run();
    sendXml(
        exchange,
        objects.containsKey(sourceKey) ? 200 : 404,
        "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>");
  }

  private void listObjects(HttpExchange exchange, Map<String, String> query) throws IOException {
    List<String> keys =
        objects.tailMap(query.getOrDefault("continuation-token", "")).keySet().stream()
            .filter(key -> key.startsWith(query.get("prefix")))
            .toList();
    boolean isEncoded = query.containsKey("encoding-type");
    String contents =
        keys.stream()
            .limit(2)
            .map(key ->
                "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2026-01-01T00:00:00Z</LastModified><ETag>%d</ETag></Contents>"
                    .formatted(
                        isEncoded ? URLEncoder.encode(key, StandardCharsets.UTF_8) : key,
                        objects.get(key).length,
                        Arrays.hashCode(objects.get(key))))
            .collect(Collectors.joining());
    String next =
        keys.size() > 2
            ? "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
                .formatted(keys.get(2))
            : "<IsTruncated>false</IsTruncated>";
    String encoding = isEncoded ? "<EncodingType>url</EncodingType>" : "";
    sendXml(
        exchange, 200, "<ListBucketResult>" + encoding + contents + next + "</ListBucketResult>");
  }

  /** Refuses the key "protected" in a reply with status 200. */
  private void deleteObjects(HttpExchange exchange, String xml) throws IOException {
    List<String> keys =
        Pattern.compile("<Key>(.*?)</Key>")
            .matcher(xml)
            .results()
            .map(key -> key.group(1))
            .toList();
    if (keys.size() > 1000 || !exchange.getRequestHeaders().containsKey("Content-MD5")) {
      sendXml(exchange, 400, "<Error><Code>InvalidRequest</Code></Error>");
      return;
    }
    batchDeletionCount.incrementAndGet();
    if (oldVersions != null) {
      keys.forEach(key -> oldVersions.addAll(List.of(key + " data", key + " marker")));
    }
    StringBuilder results = new StringBuilder();
    for (String key : keys) {
      String code = key.equals("protected") ? "AccessDenied" : deletionErrors.remove(key);
      if (code == null) {
        objects.remove(key);
        results.append(
            "<Deleted><Key>%s</Key><DeleteMarker>%b</DeleteMarker></Deleted>"
                .formatted(key, oldVersions != null));
      } else {
        results.append("<Error><Key>%s</Key><Code>%s</Code></Error>".formatted(key, code));
      }
    }
    sendXml(exchange, 200, "<DeleteResult>" + results + "</DeleteResult>");
  }

  private void continueUpload(
      HttpExchange exchange, String key, Map<String, String> query, byte[] body)
      throws IOException {
    if (exchange.getRequestMethod().equals("PUT")) {
      uploads.get(key).put(Integer.valueOf(query.get("partNumber")), body);
      exchange.getResponseHeaders().set("ETag", String.valueOf(Arrays.hashCode(body)));
      exchange.sendResponseHeaders(200, -1);
      return;
    }
    if (failingCompletionCount.getAndDecrement() > 0) {
      sendXml(exchange, 200, "<Error><Code>InternalError</Code></Error>");
      return;
    }
    ByteArrayOutputStream object = new ByteArrayOutputStream();
    uploads.remove(key).values().forEach(object::writeBytes);
    if (exchange.getRequestMethod().equals("POST")) {
      objects.put(key, object.toByteArray());
      objectTokens.put(key, uploadTokens.get(key));
    }
    sendXml(
        exchange,
        lostCompletionReplyCount.getAndDecrement() > 0 ? 500 : 200,
        "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>");
  }

  private void accessObject(HttpExchange exchange, String key, byte[] body) throws IOException {
    String method = exchange.getRequestMethod();
    byte[] object = objects.get(key);
    String range = exchange.getRequestHeaders().getFirst("Range");
    exchange
        .getResponseHeaders()
        .set("ETag", String.valueOf(Arrays.hashCode(method.equals("PUT") ? body : object)));
    if (method.equals("PUT") || method.equals("DELETE")) {
      objects.compute(key, (_, _) -> method.equals("PUT") ? body : null);
      objectTokens.remove(key);
      if (method.equals("PUT")) {
        putReplays.add(() -> objects.put(key, body));
      }
      exchange.sendResponseHeaders(200, -1);
    } else if (object == null) {
      exchange.sendResponseHeaders(404, -1);
    } else if (method.equals("HEAD")) {
      exchange.getResponseHeaders().set("Content-Length", String.valueOf(object.length));
      exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
      exchange.getResponseHeaders().set(WRITE_TOKEN_HEADER, String.valueOf(objectTokens.get(key)));
      exchange.sendResponseHeaders(200, -1);
    } else if (range == null) {
      sendBytes(exchange, 200, object);
    } else {
      exchange.getResponseHeaders().set("ETag", "\"%d\"".formatted(Arrays.hashCode(object)));
      String[] bounds = range.split("[=-]");
      sendBytes(
          exchange,
          206,
          Arrays.copyOfRange(
              object,
              Integer.parseInt(bounds[1]),
              Math.min(object.length, Integer.parseInt(bounds[2]) + 1)));
    }
  }

  private static void sendXml(HttpExchange exchange, int status, String xml) throws IOException {
    sendBytes(exchange, status, xml.getBytes(StandardCharsets.UTF_8));
  }

  private static void sendBytes(HttpExchange exchange, int status, byte[] bytes)
      throws IOException {
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
