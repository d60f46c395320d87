package io.crossdock.connectors.json;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.text.JsonScanner;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a block of records with one layout, a member at a time. Each loop has one type and no
 * dependency between its iterations. Not thread-safe. See journal/json-and-kafka.md.
 */
final class LayoutDecoder {
  /** After a block in which most records have another layout, this many are not attempted. */
  private static final int BYPASSED_BLOCK_COUNT = 15;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 128 << 10;

  private final FieldDecoder[] fields;
  private final JsonScanner scanner = new JsonScanner();
  private final int[] positions = new int[FieldDecoder.SLOT_COUNT];
  private List<MemberPrefix> layout = List.of();
  private int remainingBypassCount;

  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  LayoutDecoder(FieldDecoder[] fields) {
    this.fields = fields;
  }

  boolean needsLayout() {
    return layout.isEmpty() && remainingBypassCount == 0;
  }

  /** Adopts the members of a valid record, unless they repeat a column or have none. */
  void offerLayout(List<MemberPrefix> members) {
    List<Integer> fieldIndexes =
        members.stream().map(MemberPrefix::getFieldIndex).filter(index -> index >= 0).toList();
    if (!fieldIndexes.isEmpty() && Set.copyOf(fieldIndexes).size() == fieldIndexes.size()) {
      layout = members.stream().map(MemberPrefix::copyPrefix).toList();
    } else {
      remainingBypassCount = BYPASSED_BLOCK_COUNT;
    }
  }

  /**
   * Returns the mask of those of {@code count} records that are valid and have the layout. The
   * slots of the others have arbitrary values.
   */
  long decodeBlock(BytesVector payloads, int firstRecord, int count) {
    if (layout.isEmpty()) {
      remainingBypassCount = Math.max(0, remainingBypassCount - 1);
      return 0;
    }
    byte[] data = payloads.getData();
    long mask = startRecords(payloads, firstRecord, count);
    int payloadCount = Long.bitCount(mask);
    for (int member = 0; member < layout.size() && mask != 0; member++) {
      MemberPrefix prefix = layout.get(member);
      mask &= ~prefix.skipInRecords(data, positions, count);
      FieldDecoder field = prefix.getFieldIndex() < 0 ? null : fields[prefix.getFieldIndex()];
      long remainingMask =
          field == null ? mask : mask & field.decodeShortValues(data, positions, count);
      if (remainingMask != 0) {
        mask &= ~decodeOtherValues(field, payloads, firstRecord, remainingMask);
      }
    }
    mask = selectEndedRecords(payloads, firstRecord, mask);
    if (2 * Long.bitCount(mask) < payloadCount) {
      layout = List.of();
      remainingBypassCount = BYPASSED_BLOCK_COUNT;
    }
    return mask;
  }

  /** Returns the mask of the records that have a value. */
  private long startRecords(BytesVector payloads, int firstRecord, int count) {
    System.arraycopy(payloads.getStarts(), firstRecord, positions, 0, count);
    long mask = -1L >>> -count;
    for (int slot = 0; payloads.mayHaveNulls() && slot < count; slot++) {
      if (payloads.isNull(firstRecord + slot)) {
        mask &= ~(1L << slot);
        positions[slot] = 0;
      }
    }
    prefetchBytes(
        payloads.getData(),
        positions[0],
        Math.min(positions[count - 1] - positions[0], MAX_PREFETCH_BYTES));
    return mask;
  }

  /** The hardware prefetcher does not follow the strided reads of a member's loop. */
  private void prefetchBytes(byte[] data, int start, int length) {
    int sum = 0;
    for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
      sum += data[start + offset];
    }
    prefetchSink = sum;
  }

  /** Skips the values if {@code field} is null. Returns the mask of the invalid ones. */
  private long decodeOtherValues(
      @Nullable FieldDecoder field, BytesVector payloads, int firstRecord, long mask) {
    long invalidMask = 0;
    for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int slot = Long.numberOfTrailingZeros(remaining);
      int end = positionScanner(payloads, firstRecord, slot);
      try {
        if (field == null || positions[slot] >= end) {
          scanner.skipValue();
          positions[slot] = scanner.getPosition();
        } else {
          positions[slot] = field.decodeValue(slot, scanner, positions[slot], end);
        }
      } catch (QueryException _) {
        invalidMask |= 1L << slot;
      }
    }
    return invalidMask;
  }

  /** Positions only grow, so this also rejects a record whose members continued in the next one. */
  private long selectEndedRecords(BytesVector payloads, int firstRecord, long mask) {
    long endedMask = mask;
    for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int slot = Long.numberOfTrailingZeros(remaining);
      int last =
          payloads.getStarts()[firstRecord + slot] + payloads.getLengths()[firstRecord + slot] - 1;
      if (positions[slot] != last || payloads.getData()[last] != '}') {
        positionScanner(payloads, firstRecord, slot);
        boolean isClosed = scanner.peekToken() == '}';
        scanner.setPosition(scanner.getPosition() + 1);
        endedMask &= isClosed && scanner.peekToken() < 0 ? -1 : ~(1L << slot);
      }
    }
    return endedMask;
  }

  /** Returns the end of the slot's record. */
  private int positionScanner(BytesVector payloads, int firstRecord, int slot) {
    int start = payloads.getStarts()[firstRecord + slot];
    int length = payloads.getLengths()[firstRecord + slot];
    scanner.reset(payloads.getData(), start, length).setPosition(positions[slot]);
    return start + length;
  }
}
