"""Reads the lock log in an image file, as docs/reference/lock-log.md and disk-format.md say."""

import os
import struct

BLOCK_SIZE = 4096
CHUNK_SIZE = 1 << 20
FIRST_SLOT_OFFSET = BLOCK_SIZE + (256 << 20)
SLOT_SIZE = 1 << 30


def find_image_offset(image_file, data_size, log_offset):
    """Returns where the image has `log_offset` of the log area, or None if that is unwritten."""
    with open(image_file, "rb") as image:
        for offset in range((128 << 10) + data_size, os.fstat(image.fileno()).st_size,
                            BLOCK_SIZE + CHUNK_SIZE):
            header = os.pread(image.fileno(), 24, offset)
            if (header[:8], header[16:]) == (b"INTERLOG", struct.pack("<Q", log_offset >> 20)):
                return offset + BLOCK_SIZE + log_offset % CHUNK_SIZE
    return None


def read_sector(image_file, data_size, log_offset):
    offset = find_image_offset(image_file, data_size, log_offset)
    if offset is None:
        return bytes(512)
    with open(image_file, "rb") as image:
        return os.pread(image.fileno(), 512, offset)


def has_unfinished_checkpoint(image_file, data_size):
    """Returns whether the slot that the header does not name has a later checkpoint."""
    slot, checkpoint_id = struct.unpack_from("<BQ", read_sector(image_file, data_size, 0), 44)
    sector = read_sector(image_file, data_size, FIRST_SLOT_OFFSET + (slot ^ 1) * SLOT_SIZE)
    return struct.unpack_from("<Q", sector, 8)[0] > checkpoint_id
