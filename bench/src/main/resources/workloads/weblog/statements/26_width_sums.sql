SELECT sum(screen_width + 1), sum(screen_width + 2), sum(screen_width + 3), sum(screen_width + 4), sum(screen_width + 5), sum(screen_width + 6),
sum(screen_height - 1), sum(screen_height - 2), sum(2 * screen_height), sum(3 * screen_height) FROM requests;
