pomona_add_test(sdp_test pomona_sdp)
pomona_add_fuzzer(sdp_fuzzer pomona_sdp)
