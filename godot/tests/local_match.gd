extends SceneTree
## Plays local matches with the default checksum, and calls the node in invalid ways.


class Counter:
	extends FramelogSession
	var state: Dictionary = {"sum": 0, "commands": []}
	var confirmed_sums: Array[int] = []
	var factors: Array[float] = []
	var nested_start_error: int = OK

	# A script's own _process must not stop the session.
	func _process(_delta: float) -> void:
		factors.append(get_interpolation_factor())

	func _read_input(seat: int) -> PackedByteArray:
		return [seat + 1]

	func _save_state() -> Dictionary:
		return state

	func _load_state(saved_state: Dictionary) -> void:
		state = saved_state

	func _step_frame(frame: int, inputs: Array[PackedByteArray]) -> void:
		state.sum += inputs[0][0] + inputs[1][0] + get_missed_reason(1).length()
		state.commands.append_array(get_commands())
		if frame == 5:
			nested_start_error = start_local_match(2, 60, 1, [], "")

	func _confirm_frame(frame: int) -> void:
		confirmed_sums.append(get_confirmed_state().sum)
		if frame == 19:
			submit_outcome(frame, "draw")


var _failure_count: int = 0


func _initialize() -> void:
	var bare_session: FramelogSession = FramelogSession.new()
	_assert_equal(bare_session.join_room("token"), FAILED, "a session without callbacks")
	bare_session.free()

	var counter: Counter = Counter.new()
	root.add_child(counter)
	_assert_equal(counter.join_room("token"), FAILED, "an invalid token")
	_assert_equal(counter.send_command(0, [1]), FAILED, "a command without a match")
	_assert_equal(counter.start_local_match(2, 20, 1, ["chat"], ""), FAILED, "an unknown feature")
	_assert_equal(
		counter.start_local_match(2, 20, 1, ["commands", "outcomes"], "ring"), OK, "start"
	)
	_assert_equal(counter.send_command(1, [7]), OK, "a command")
	paused = true
	var frame_count: int = await counter.ended

	_assert_equal(counter.confirmed_sums, range(3, 3 * frame_count + 1, 3), "confirmed_sums")
	_assert_equal(
		counter.state.commands, [{"seat": 1, "payload": PackedByteArray([7])}], "commands"
	)
	_assert_equal(counter.nested_start_error, FAILED, "a start inside _step_frame")
	_assert_equal(counter.get_room_metadata(), "ring", "metadata")
	_assert_equal(
		counter.factors.min() >= 0 and counter.factors.min() < 0.5, true, "the least factor"
	)
	_assert_equal(
		counter.factors.max() > 0.5 and counter.factors.max() <= 1, true, "the greatest factor"
	)
	var file: FileAccess = FileAccess.open("res://local.replay", FileAccess.WRITE)
	file.store_buffer(counter.export_replay())
	file.close()
	print("failure_count = ", _failure_count)
	quit(_failure_count)


func _assert_equal(actual: Variant, expected: Variant, subject: String) -> void:
	if actual != expected:
		_failure_count += 1
		printerr("%s: expected %s, but got %s" % [subject, expected, actual])
