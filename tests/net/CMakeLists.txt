pomona_add_test(net_test pomona_net)
