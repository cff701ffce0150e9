extends FramelogSession
## The rules: players race to a coin. They use only integers, so every platform computes the same.

const FIELD_SIZE: Array[int] = [640, 360]
const SPEED: int = 4
const REACH: int = 24
const ACTIONS: Array[StringName] = [&"ui_left", &"ui_right", &"ui_up", &"ui_down"]

## The seat that the keyboard plays. Bots play the other local seats.
var keyboard_seat: int = -1
## The coin's position, and then each seat's position and score.
var state: PackedInt32Array = []
var previous_state: PackedInt32Array = []


func _set_up_match() -> void:
	state = [320, 120]
	for seat: int in get_seat_count():
		state.append_array([40 + 150 * seat % 600, 320, 0])
	previous_state = state.duplicate()


func _read_input(seat: int) -> PackedByteArray:
	var input: PackedByteArray = []
	input.resize(get_input_bytes())
	for bit: int in ACTIONS.size():
		if (
			Input.is_action_pressed(ACTIONS[bit])
			if seat == keyboard_seat
			else _is_bot_pressing(seat, bit)
		):
			input[0] |= 1 << bit
	return input


func _save_state() -> PackedInt32Array:
	return state


func _load_state(saved_state: PackedInt32Array) -> void:
	state = saved_state


func _step_frame(frame: int, inputs: Array[PackedByteArray]) -> void:
	previous_state = state.duplicate()
	for seat: int in inputs.size():
		var index: int = 2 + 3 * seat
		for axis: int in 2:
			var buttons: int = inputs[seat][0] >> (2 * axis)
			var direction: int = (buttons >> 1 & 1) - (buttons & 1)
			state[index + axis] = clampi(
				state[index + axis] + SPEED * direction, 0, FIELD_SIZE[axis]
			)
		if absi(state[index] - state[0]) < REACH and absi(state[index + 1] - state[1]) < REACH:
			add_effect("coin:%d" % seat, Vector2(state[0], state[1]))
			state[index + 2] += 1
			state[0] = 40 + frame * 197 % 560
			state[1] = 60 + frame * 89 % 260


## The default checksum would do, but rust_player.rs must compute the same.
func _compute_checksum(saved_state: PackedInt32Array) -> int:
	var checksum: int = 0
	for value: int in saved_state:
		checksum = (checksum * 31 + value) % 1_000_000_007
	return checksum


## A bot runs to the coin for a third of the time.
func _is_bot_pressing(seat: int, bit: int) -> bool:
	var axis: int = bit >> 1
	var offset: int = state[axis] - state[2 + 3 * seat + axis]
	return (get_frame() + 7 * seat) % 24 < 8 and (offset if bit & 1 else -offset) >= SPEED
