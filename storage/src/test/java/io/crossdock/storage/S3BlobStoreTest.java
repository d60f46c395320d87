package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.services.s3.model.S3Exception;

@Timeout(60)
class S3BlobStoreTest {
  private FakeS3Server server;
  private BlobStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = new FakeS3Server();
    FakeS3Server stoppedServer = new FakeS3Server();
    store =
        BlobStores.create(
            new S3Config(
                List.of(stoppedServer.getEndpoint(), server.getEndpoint()),
                "us-east-1",
                "key",
                "secret"));
    stoppedServer.close();
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.close();
  }

  @Test
  void rotatesEndpointsAfterConnectionErrorAndUnavailableReply() throws IOException {
    server.unavailableReplyCount.set(2);
    store.writeAll("s3://bucket/a", new byte[] {1, 2, 3});
    assertThat(store.readAll("s3://bucket/a")).containsExactly(1, 2, 3);
  }

  @Test
  void repeatedListingGetsALongerTimeoutOnlyWhileTheStoreAnswers() throws IOException {
    S3Config config = new S3Config(List.of(server.getEndpoint()), "us-east-1", "key", "secret");
    try (S3Requests requests = new S3Requests(config, S3Requests.THROTTLING_TIMEOUT)) {
      List<Boolean> hasLongTimeout = new ArrayList<>();
      requests.sendListing(
          "s3://bucket/d",
          _ -> {
            hasLongTimeout.add(S3HttpClient.EXPECTS_SLOW_REPLY.get());
            if (hasLongTimeout.size() < 3) {
              requests.sendRead("s3://bucket/a", _ -> true);
            }
            if (hasLongTimeout.size() < 4) {
              throw new SocketTimeoutException();
            }
            return true;
          });
      assertThat(hasLongTimeout).containsExactly(false, false, true, false);
    }
  }

  @Test
  void uploadsLargeObjectInPartsAndReadsRanges() throws IOException {
    byte[] bytes = new byte[14_000_000];
    new Random(1).nextBytes(bytes);
    store.writeAll("s3://bucket/large", bytes);
    assertThat(server.objects.get("large")).isEqualTo(bytes);
    try (BlobReader reader = store.openReader("s3://bucket/large")) {
      byte[] range = new byte[1_000];
      reader.readFully(7_000_000, range, 0, range.length);
      assertThat(range).isEqualTo(Arrays.copyOfRange(bytes, 7_000_000, 7_001_000));
      assertThat(reader.getSizeBytes()).isEqualTo(bytes.length);
      assertThatThrownBy(() -> reader.readFully(bytes.length - 10, range, 0, 11))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void deletesVersionsOfOnlyTheDeletedKeysUntilTheBucketRefuses() throws IOException {
    server.oldVersions = ConcurrentHashMap.newKeySet();
    server.oldVersions.add("ab data");
    store.writeAll("s3://bucket/ab", new byte[1]);
    store.deleteAll(List.of("s3://bucket/a"));
    assertThat(server.oldVersions).containsExactly("ab data");
    store.deleteOldVersions("s3://bucket/ab");
    assertThat(server.oldVersions).isEmpty();
    assertThat(server.objects).containsOnlyKeys("ab");

    server.deniesVersionDeletion = true;
    store.deleteAll(List.of("s3://bucket/ab"));
    assertThat(server.oldVersions).containsExactlyInAnyOrder("ab data", "ab marker");
  }

  @Test
  void reportsTheRetainedVersionsAndDeletesThemOnceTheBucketPermits() throws IOException {
    server.oldVersions = ConcurrentHashMap.newKeySet();
    server.oldVersions.add("d/overwritten data");
    store.writeAll("s3://bucket/d/overwritten", new byte[1]);
    List<String> retained = new CopyOnWriteArrayList<>();
    store.setRetentionListener((location, _) -> retained.add(location));
    List<String> locations = List.of("s3://bucket/d/a", "s3://bucket/d/b", "s3://bucket/e");

    server.deniesVersionDeletion = true;
    store.deleteAll(locations);
    assertThat(retained).isEqualTo(locations);
    for (String location : List.of("s3://bucket/d/", "s3://bucket/e")) {
      assertThatThrownBy(() -> store.deleteRetainedVersions(location))
          .hasMessageContaining("bucket bucket refuses");
    }
    assertThatThrownBy(() -> store.deletePermanently("s3://bucket/e"))
        .hasMessageContaining("bucket bucket refuses");

    server.deniesVersionDeletion = false;
    store.deleteRetainedVersions("s3://bucket/d/");
    assertThat(server.oldVersions)
        .containsExactlyInAnyOrder("d/overwritten data", "e data", "e marker");
    store.deleteRetainedVersions("s3://bucket/e");
    assertThat(server.oldVersions).containsExactly("d/overwritten data");
  }

  @Test
  void asksAStoreWithoutVersionsOnlyOnce() throws IOException {
    store.deleteOldVersions("s3://bucket/a");
    store.deleteOldVersions("s3://bucket/a");
    assertThat(server.sessionTokens).hasSize(1);
  }

  @Test
  void abortsUploadsOfOnlyOneDirectoryOnMinio() throws IOException {
    server.isMinio = true;
    server.uploads.put("d/a", new TreeMap<>());
    server.uploads.put("d2/a", new TreeMap<>());
    store.abortUploads("s3://bucket/d");
    assertThat(server.uploads).containsOnlyKeys("d2/a");
  }

  @Test
  void onlyACheckpointWritesSixMegabytesInOneRequest() {
    try (IoScheduler scheduler = new IoScheduler(1)) {
      IoScheduler.IoAction write = () -> store.writeAll("s3://bucket/a", new byte[6_000_000]);
      scheduler.runForLocation("s3://bucket/a", IoClass.CHECKPOINT, "", write).join();
      assertThat(server.sessionTokens).hasSize(1);
      scheduler.runForLocation("s3://bucket/a", IoClass.QUERY, "", write).join();
      assertThat(server.sessionTokens).hasSize(1 + 4);
    }
  }

  @Test
  void fitsFourTebibytesInTenThousandParts() {
    long position = 0;
    for (int part = 0; part < 10_000; part++) {
      position += S3Upload.computePartBytes(position);
    }
    assertThat(position).isGreaterThan(4L << 40);
  }

  @Test
  void abortsUploadThatIsNotCommitted() throws IOException {
    try (BlobWriter writer = store.createWriter("s3://bucket/large")) {
      writer.write(new byte[7_000_000]);
      assertThat(server.uploads).hasSize(1);
    }
    assertThat(server.uploads).isEmpty();
    assertThat(store.findInfo("s3://bucket/large")).isEmpty();
    assertThatThrownBy(() -> store.readAll("s3://bucket/large"))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listsAndDeletesEveryPageOfOneDirectory() throws IOException {
    for (String key : List.of("d/1", "d/2", "d/3", "d/e/4", "d/e/5", "d2/6")) {
      store.writeAll("s3://bucket/" + key, new byte[1]);
    }
    assertThat(store.list("s3://bucket/d")).hasSize(5);
    store.deleteDirectory("s3://bucket/d");
    assertThat(server.objects).containsOnlyKeys("d2/6");
  }

  @Test
  void acceptsHadoopSchemesAndKeepsThemInListings() throws IOException {
    store.writeAll("s3a://bucket/d/a", new byte[] {1});
    assertThat(store.readAll("s3://bucket/d/a")).containsExactly(1);
    assertThat(store.list("s3n://bucket/d"))
        .extracting(BlobInfo::location)
        .containsExactly("s3n://bucket/d/a");
  }

  @Test
  void overwriteWithEqualSizeAndTimeChangesContentVersion() throws IOException {
    store.writeAll("s3://bucket/d/a", new byte[] {1});
    BlobInfo original = store.findInfo("s3://bucket/d/a").orElseThrow();
    assertThat(store.list("s3://bucket/d")).containsExactly(original);
    store.writeAll("s3://bucket/d/a", new byte[] {2});
    assertThat(store.list("s3://bucket/d"))
        .containsExactly(store.findInfo("s3://bucket/d/a").orElseThrow())
        .doesNotContain(original);
  }

  @Test
  void deletesMoreThanTenObjectsPerRequestFromAFastStore() throws IOException {
    IntStream.range(0, 2001).forEach(index -> server.objects.put("key-" + index, new byte[1]));
    store.deleteAll(server.objects.keySet().stream().map(key -> "s3://bucket/" + key).toList());
    assertThat(server.objects).isEmpty();
    assertThat(server.batchDeletionCount).hasValueLessThan(100);
  }

  @Test
  void reportsKeyThatABatchDeletionRefuses() {
    assertThatThrownBy(() -> store.deleteAll(List.of("s3://bucket/a", "s3://bucket/protected")))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("protected", "AccessDenied");
  }

  @Test
  void readerOfOneVersionRefusesOverwrittenObject() throws IOException {
    store.writeAll("s3://bucket/d/a", new byte[] {1, 2});
    BlobInfo info = store.list("s3://bucket/d").getFirst();
    try (BlobReader reader = store.openReader(info.location(), info.contentVersion())) {
      byte[] bytes = new byte[2];
      reader.readFully(0, bytes, 0, 1);
      store.writeAll(info.location(), new byte[] {7, 8});
      assertThatThrownBy(() -> reader.readFully(1, bytes, 1, 1))
          .isInstanceOf(BlobChangedException.class);
      assertThatThrownBy(reader::getSizeBytes).isInstanceOf(BlobChangedException.class);
      assertThat(bytes).containsExactly(1, 0);
    }
  }

  @Test
  void retriesRequestTimeoutAndErrorInSuccessfulReply() throws IOException {
    server.errorReplies.add(new FakeS3Server.ErrorReply(400, "RequestTimeout"));
    store.writeAll("s3://bucket/small", new byte[] {1});
    server.failingCompletionCount.set(1);
    store.writeAll("s3://bucket/large", new byte[6 << 20]);
    assertThat(server.failingCompletionCount).hasValue(-1);
    assertThat(server.objects).containsOnlyKeys("small", "large");
  }

  @Test
  void repeatsPutThatReceivesAnErrorWithStatus200() throws IOException {
    server.errorReplies.add(new FakeS3Server.ErrorReply(200, "InternalError"));
    store.writeAll("s3://bucket/a", new byte[] {1});
    assertThat(server.objects).containsOnlyKeys("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PUT null",
        "POST uploads",
        "PUT partNumber",
        "POST uploadId",
        "GET null",
        "HEAD",
        "GET list-type",
        "POST delete"
      })
  void repeatsRequestThatReceivesAnEmptyReplyWithStatus200(String requestPrefix)
      throws IOException {
    server.emptyReplyPrefixes.add(requestPrefix);
    store.writeAll("s3://bucket/d/small", new byte[] {1});
    store.writeAll("s3://bucket/d/large", new byte[6 << 20]);
    assertThat(store.readAll("s3://bucket/d/small")).containsExactly(1);
    assertThat(store.findInfo("s3://bucket/d/small").orElseThrow().sizeBytes()).isEqualTo(1);
    assertThat(store.list("s3://bucket/d"))
        .extracting(BlobInfo::sizeBytes)
        .containsExactly(6L << 20, 1L);
    store.deleteDirectory("s3://bucket/d");
    assertThat(server.objects).isEmpty();
    assertThat(server.emptyReplyPrefixes).isEmpty();
  }

  @Test
  void acceptsAnUnknownUploadOnlyIfItHasWrittenTheObject() throws IOException {
    server.lostCompletionReplyCount.set(1);
    store.writeAll("s3://bucket/large", new byte[6 << 20]);
    assertThat(server.objects).containsOnlyKeys("large");

    server.errorRepliesToCompletions.add(new FakeS3Server.ErrorReply(404, "NoSuchUpload"));
    assertThatThrownBy(() -> store.writeAll("s3://bucket/large", new byte[6 << 20]))
        .isInstanceOf(IOException.class);
  }

  @Test
  void delayedRequestDoesNotUndoALaterReplacement() throws IOException {
    store.replaceAll("s3://bucket/export", new byte[] {1});
    List<Runnable> delayedRequests = List.copyOf(server.putReplays);
    store.replaceAll("s3://bucket/export", new byte[] {2});
    delayedRequests.forEach(Runnable::run);
    assertThat(store.readAll("s3://bucket/export")).containsExactly(2);

    store.replaceAll("s3://bucket/export", new byte[0]);
    assertThat(store.readAll("s3://bucket/export")).isEmpty();
  }

  @Test
  void delayedRequestOfAnEmptyObjectDoesNotUndoALaterReplacement() throws IOException {
    store.replaceAll("s3://bucket/d/export", new byte[0]);
    assertThat(server.objects).containsOnlyKeys("d/export");
    List<Runnable> delayedRequests = List.copyOf(server.putReplays);
    store.replaceAll("s3://bucket/d/export", new byte[] {2});
    delayedRequests.reversed().forEach(Runnable::run);
    assertThat(store.readAll("s3://bucket/d/export")).containsExactly(2);
  }

  @Test
  void exportOutlastsADuplicateOfItsPart() throws IOException {
    server.errorRepliesToCompletions.add(new FakeS3Server.ErrorReply(400, "InvalidPart"));
    store.replaceAll("s3://bucket/export", new byte[] {1});
    assertThat(store.readAll("s3://bucket/export")).containsExactly(1);
  }

  @Test
  void startsNoUploadOfAKeyThatXmlCannotRepresent() {
    assertThatThrownBy(() -> store.replaceAll("s3://bucket/a\u0001b", new byte[1]))
        .hasMessageContaining("control character");
    assertThat(server.uploads).isEmpty();
  }

  @Test
  void listsKeysThatXmlCannotRepresent() throws IOException {
    server.objects.put("d/a\rb +%41", new byte[1]);
    assertThat(store.list("s3://bucket/d"))
        .extracting(BlobInfo::location)
        .containsExactly("s3://bucket/d/a\rb +%41");
  }

  @Test
  void throttledUploadBlocksNoOtherWorkAndFinallySucceeds() throws Exception {
    server.throttledKeys.add("large");
    try (IoScheduler scheduler = new IoScheduler(1)) {
      CompletableFuture<Void> upload = startBatchUpload(scheduler, "large", 12 << 20);
      server.throttledReplies.acquire(3);
      assertThat(scheduler.submit(IoClass.BATCH, () -> "disk").join()).isEqualTo("disk");
      startBatchUpload(scheduler, "small", 1_000).join();
      store.writeAll("s3://bucket/commit", new byte[1]);
      assertThat(upload).isNotDone();
      server.throttledKeys.clear();
      upload.join();
    }
    assertThat(server.objects.get("large")).hasSize(12 << 20);
  }

  @Test
  void throttledRequestFailsAfterItsTimeout() {
    server.throttledKeys.add("a");
    S3Config config = new S3Config(List.of(server.getEndpoint()), "us-east-1", "key", "secret");
    try (S3Requests requests = new S3Requests(config, Duration.ofMillis(200))) {
      assertThatThrownBy(() ->
              requests.sendRead(
                  "s3://bucket/a",
                  client -> client.getObjectAsBytes(request -> request.bucket("bucket").key("a"))))
          .isInstanceOf(IOException.class)
          .cause()
          .isInstanceOfSatisfying(
              S3Exception.class, reply -> assertThat(reply.isThrottlingException()).isTrue());
    }
  }

  @Test
  void cancellationEndsRetriesOfThrottledRead() throws Exception {
    store.writeAll("s3://bucket/a", new byte[1]);
    server.throttledKeys.add("a");
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try (IoScheduler scheduler = new IoScheduler(1);
        BlobReader reader = store.openReader("s3://bucket/a")) {
      CompletableFuture<Boolean> read =
          scheduler.submitRemote(
              IoClass.QUERY,
              "job",
              () -> failure.complete(catchThrowable(() -> reader.readFully(0, new byte[1], 0, 1))));
      server.throttledReplies.acquire(2);
      read.cancel(false);
      assertThat(failure.join()).isInstanceOf(IOException.class).hasMessageContaining("SlowDown");
    }
  }

  @Test
  void abortsAbandonedUploadsOfOneDirectory() throws IOException {
    server.uploads.put("d/abandoned", new TreeMap<>());
    server.uploads.put("d2/running", new TreeMap<>());
    store.abortUploads("s3://bucket/d");
    assertThat(server.uploads).containsOnlyKeys("d2/running");
  }

  @Test
  void signsWithTheCurrentTemporaryCredentials() throws IOException {
    AtomicInteger generation = new AtomicInteger(1);
    AwsCredentialsProvider credentials =
        () -> AwsSessionCredentials.create("key-" + generation, "secret", "token-" + generation);
    try (BlobStore roleStore =
            BlobStores.create(
                new S3Config(List.of(server.getEndpoint()), "us-east-1", credentials));
        BlobReader reader = roleStore.openReader("s3://bucket/a")) {
      roleStore.writeAll("s3://bucket/a", new byte[1]);
      reader.readFully(0, new byte[1], 0, 1);
      generation.set(2);
      reader.readFully(0, new byte[1], 0, 1);
    }
    assertThat(server.sessionTokens).containsExactly("token-1", "token-1", "token-2");
  }

  private CompletableFuture<Void> startBatchUpload(
      IoScheduler scheduler, String key, int byteCount) {
    String location = "s3://bucket/" + key;
    return scheduler.runForLocation(
        location, IoClass.BATCH, key, () -> store.writeAll(location, new byte[byteCount]));
  }

  @Test
  void repeatsTheKeysWhoseDeletionFailsTransiently() throws IOException {
    List.of("a", "b", "c").forEach(key -> server.objects.put(key, new byte[1]));
    server.deletionErrors.putAll(Map.of("a", "InternalError", "c", "SlowDown"));
    store.deleteAll(List.of("s3://bucket/a", "s3://bucket/b", "s3://bucket/c"));
    assertThat(server.objects).isEmpty();
    assertThat(server.batchDeletionCount).hasValue(2);
  }

  @Test
  void deletionSizeFollowsTheLatencyExceptOnAmazon() {
    S3Deletions.BatchLimit limit = new S3Deletions.BatchLimit(false);
    assertThat(limit.getKeyCount()).isEqualTo(10);
    limit.recordRequest(10, Duration.ofMillis(50));
    limit.recordRequest(1, Duration.ofMillis(50));
    assertThat(limit.getKeyCount()).isEqualTo(200);
    limit.recordRequest(200, Duration.ofMillis(100));
    assertThat(limit.getKeyCount()).isEqualTo(1000);
    limit.recordRequest(1000, Duration.ofSeconds(10));
    assertThat(limit.getKeyCount()).isEqualTo(100);

    S3Deletions.BatchLimit amazonLimit = new S3Deletions.BatchLimit(true);
    amazonLimit.recordRequest(1000, Duration.ofSeconds(3));
    assertThat(amazonLimit.getKeyCount()).isEqualTo(1000);
  }

  /** The slow reply would take 500 s, and never reaches the socket's timeout. */
  @Test
  @Timeout(120)
  void repeatsASmallReadWhoseReplyIsSlowOrAbsent() throws IOException {
    byte[] bytes = new byte[1000];
    new Random(1).nextBytes(bytes);
    server.objects.put("a", bytes);
    try (BlobStore direct =
            BlobStores.create(
                new S3Config(List.of(server.getEndpoint()), "us-east-1", "key", "secret"));
        BlobReader reader = direct.openReader("s3://bucket/a")) {
      server.slowReadCount.set(1);
      byte[] range = new byte[bytes.length];
      reader.readFully(0, range, 0, range.length);
      assertThat(range).isEqualTo(bytes);
      server.slowReadCount.set(1);
      assertThat(direct.readAll("s3://bucket/a")).isEqualTo(bytes);
      server.silentReadCount.set(1);
      assertThat(direct.findInfo("s3://bucket/a")).isPresent();
    }
  }

  @Test
  void onlyAnotherStoreThanAmazonHasAFixedUploadCapacity() {
    assertThat(computeUploadShare(List.of(server.getEndpoint()))).isLessThan(1 << 20);
    assertThat(computeUploadShare(List.of())).isGreaterThan(1 << 30);
    assertThat(computeUploadShare(List.of("https://s3.eu-west-1.amazonaws.com")))
        .isGreaterThan(1 << 30);
  }

  /** Sends no request. */
  private static long computeUploadShare(List<String> endpoints) {
    S3Config config = new S3Config(endpoints, "eu-west-1", "key", "secret");
    try (S3Requests requests = new S3Requests(config, S3Requests.THROTTLING_TIMEOUT)) {
      return requests.computeUploadShare(200);
    }
  }

  @Test
  void listsOnlyTheKeysWithAPrefix() throws IOException {
    List.of("d/a1/x", "d/a2", "d/b").forEach(key -> server.objects.put(key, new byte[1]));
    assertThat(store.listByPrefix("s3://bucket/d/", "a"))
        .extracting(BlobInfo::location)
        .containsExactly("s3://bucket/d/a1/x", "s3://bucket/d/a2");
  }
}
